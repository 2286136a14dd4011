# door-16: an operator could have every node call an outsider for ever

Found by a review.

**How it showed.** After `roster move` to an outsider's port, each node called there once a second, without end.

**Cause.** A move needs no approval, and the pause between calls never grew beyond a second.

**Fix.** An address that a seat has moved to, and where its key has never answered, gets ten calls and then one a minute (`Knocks`). A tester got past the first form by moving again and again, so the count is now the seat's, and ends only when its key answers a call.

**Test.** `SlowNamesTest.anOutsiderToWhoseAddressASeatHasMovedIsSoonLeftAlone`.

**Cost.** A node that comes up late at its new address is linked by its own calls, within 6 s. Two moved nodes that have not met since they started, and were then long cut off, may take a minute to link.
