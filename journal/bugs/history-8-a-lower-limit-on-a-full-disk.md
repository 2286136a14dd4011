# history-8: on a full disk, a lower `history` freed nothing

Found by a tester.

**How it showed.** A node with 400 MB of released posts halted for lack of room. Its operator lowered `history` and restarted it, as `doctor` advised. It halted again at once, and kept them all.

**Cause.** Only a new checkpoint pruned, and posts only at the ninth since the start. A halted node takes none.

**Fix.** A ledger prunes blocks, lines and posts as it opens, by what was released at its last checkpoint.

**Test.** `OldPostsTest.aLowerLimitFreesWhatIsReleasedAtTheStart`, which was seen to fail before.

**Rerun.** The tester's script exits with 0.

**Cost.** A restart may drop released posts up to eight checkpoints sooner. That delay is for the older snapshots, which a restarted node does not serve.
