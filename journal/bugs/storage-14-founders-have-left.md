# storage-14: a node on an empty disk never came back once too few founders were left

Found by a review, and as promises-4 by the check from outside.

**Cause.** The links followed the changes of roster, but the replica took heights, offers and blocks only from seats of its ledger's roster, which was the genesis's.

**Fix.** A node without a state, or with too few peers in its own roster, follows the changes from any peer. It counts heights and offers among the seats of the newest proved roster that it is in touch with, and fetches from any peer.
A node without a state also takes its links to that roster, so that founders who remain and lie cannot hold it; no test shows that part.

**Test.** `RecoveryTest.anEmptyDiskComesBackThoughTooFewFoundersAreLeftToOfferASnapshot`. The review's form of it failed before.
**Rerun.** `outside.js run --seed 9081 --nodes 8 --seconds 5 --rate 60 --trial new-roster` keeps every promise. **Cost.** None.
