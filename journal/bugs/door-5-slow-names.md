# door-5: slow host names kept honest nodes from calling each other

Found by a review.

**How it showed.** With ten seats whose names took 10 s to look up, two honest nodes had no link after a minute.

**Cause.** Every call waited for the one thread that looked up names.

**Fix.** A thread for each lookup. Each peer has at most one open.

**Test.** `SlowNamesTest`.

**Cost.** Up to one more thread for each seat, while its name server is silent.
