# A warning after the rehearsal

**Seen** at the start of a node on a crowded machine: nine times "Failed to register an accepted channel", each with a stack trace.

**Cause.** The rehearsal ran out of time and closed its API while its clients were still calling. All I/O threads stopped at once, so the first dealt connections to another that was stopping.

**Fix.** The listener closes first, and each thread takes up what it has been dealt before any stops. `ApiClosingTest` failed without that. The links have only one thread.
