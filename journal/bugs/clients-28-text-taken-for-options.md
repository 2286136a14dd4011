# clients-28: a post that began with "-h" was not made, and the command exited with 0

Found by a tester.

**How it showed.** `space post 0 "-have a look"` printed the usage.

**Cause.** The text was read as a cluster of short options, the first of which asks for help.

**Fix.** Short options cannot be clustered, so it is bad usage, and exits with 2. After `--` it is posted.

**Test.** `OutputTest.aTextThatBeginsLikeAnOptionIsBadUsage`.

**Cost.** None.
