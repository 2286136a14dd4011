# k-25: version 1's evidence could accuse an honest node

Found by reading, in a review of the manual ([870](../decisions/870-a-manual-instead-of-a-notebook.md)).

**How it showed.** `roster check-evidence` said that a node had signed two events for one slot, when it had signed one in each of two epochs of the same number.

**Cause.** Version 1's events name their epoch by number alone, and a rescue under that version could begin an epoch a second time. The file brings its own rosters, so it need not show the rescue. For the same reason,
a true proof of a fork that an honest node had carried looks forged under the other roster.

**Fix.** A file is refused, with that reason, unless no second beginning can explain it. Epoch 0 begins only once. An honest node's two events would be a whole rescue apart by its own clock, so two within 2 s are a
fork. Blocks that hold such evidence verify as before.

**Test.** `TwiceBegunEpochTest`.

**Cost.** A true fork of version 1, after epoch 0 and with times further apart, can no longer be shown offline. Nor can a forged proof of one. `roster show` still proves each conviction.
