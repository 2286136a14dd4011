# tests-2: Two tests failed on a busy machine

**Found by** a run of the CI beside other work.

**`VisitorsTest`** ran out of its 600 s twice, and took 472 s in a run that had the machine to itself. As one of the slowest it began first, beside forty other cold JVMs. The runner now starts a class that is marked `@Isolated` after all others. Its limit and its load are unchanged. A second reader called that milder, since it could hide a slowdown. Side by side on three cores each, it took 234 s at `12d5173f`, and 239 s with the later fixes.

**`FolderAfterARescueTest`** read a balance in the second after a rescue that had taken 30 s. The only block was the restart, which bears its plan's date, so the command rightly called it old. If the restart is over 15 s old, the method that rescues now waits for the first new block, through a client of its own.

The release's run of the operators' guide used up its 600 s too, at its last steps. It now follows the scenarios, when the tests have ended.
