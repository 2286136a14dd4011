# core5-1 and core5-2: A run paid a retired number

**Found by** a tester of the core, on real nodes after a rescue. A row for a lost account was paid, and nobody could get those credits out. With a balance, the number then got past [attack4-1's](bug-attack4-1-retired-numbers-came-back.md) fix, and every node halted as before.

**Cause.** A retired number was only a closed account, and those take rows and issues. The guard told the two apart by the balance.

**Fix.** A retired number is closed, has nobody's key, and has never acted. My first try left out the last, and `Version2LivesTest` showed that ordinary accounts can have the other two. Its row is left out as *account closed*, and an issue or an invitation is refused. Only version 3 makes such records.

**Tests.** `RetiredNumbersTest`, seen to fail.
