# known-6: some blocks that a rescue under version 1 abandoned still verify

Open. It is what [k-16](bug-k-16-abandoned-blocks-of-version-1.md) has left.

**How it shows.** A faulty node gives a verified receipt of a payment that a rescue under version 1 gave up, together with the end of an epoch. It takes one of these:

- Two rescues started from the very same block. Version 1's restart holds nothing of its own, so both epochs' first blocks name it.
- The abandoned epoch's clocks ran ahead by more than the rescue took.
- A vote has let the first block after the restart go, or the client has not yet seen the network in version 3.

By reading, a seat that borrows or imports such a block for its shards also goes by the certificate.

**What could mend it.** Only the chain of hashes from the block to its epoch's end. A client would have to fetch every header between, or the state would need a root over them, which nodes that lack old blocks could
not compute.

**Test.** `AbandonedEpochTest.norIsOneThatFollowedTheSameRestart`, expected to fail.
