# operate-3: `coop init --new-node-key` made no key

**Found by** a tester of the operators' tools, on real nodes. The command was run in the folder of the founding, while the node ran elsewhere. It made no key, the vote to replace the keys said "done", and the stolen key kept the seat.

**Cause.** A key that had signed nothing in that folder was taken for one that an earlier run of the command had just made.

**Fix.** The option always makes a key. A repeat loses none, since each waits in a `*.retired` file until the newest has the seat. `roster replace` refuses a descriptor that would change nothing.

**Test.** `FoundingTest.aNewNodeKeyIsMadeThoughTheOldOneHasSignedNothingHere`, seen to fail without the fix. The tester's script passes with and without its trigger.

**Two faults of that fix,** which a tester found by reading. A repeat retired the key that had just been proposed, so the vote left the node out. And with `--share` a repeat changed the key before it failed. The node now takes whichever waiting key is seated, and the command looks into the shared folder first. `KeyChoiceTest.itTakesTheKeysThatWereVotedIn…` and `FoundingTest.butNoneIfItsDescriptorCannotBeShared` failed before.
