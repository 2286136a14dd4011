# rescue-12: an emptied node that lacks one link does not come back. Open

Found by a tester, in the fix of [rescue-7](rescue-7-an-emptied-node-as-its-own-witness.md), which caused it.

**How it shows.** Two nodes only dial out, and so have no link with each other. One of them loses its disk. It catches up, and then waits for "one more peer to say where it stands", for as long as that lasts.
Seen on real processes at 4 and 5 seats, and in the simulator at 6, and at 7 with one more down. No answer is wrong.

**Cause.** A node that has forgotten needs the answers of a supermajority of others, and those come only over its own links.

**No fix was built yet.** The fix of rescue-7 stays, since the fork that it prevents is worse. By the tester's argument `n - q + f + 1` answers would do, where q is the supermajority. That cures 5 and 6 seats,
but `DoubleSignModelTest` has only four, and would not check it. At 4 and 7 it takes a signed, fresh answer that a peer passes on.

**Test.** `EmptiedBehindARouterTest.alsoIfAnotherTakesNoCalls`, expected to fail.
