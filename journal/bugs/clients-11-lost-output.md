# clients-11: a statement or an invitation that could not be written exited with 0

Found by a review.

**How it showed.** `statement alice > /dev/full` said nothing, and exited with 0.

**Cause.** Neither picocli's writer nor `System.out` throws, and nobody asked them.

**Fix.** Where the output is the result (a statement, a link, a key's code, `--sign-only`), both are asked. A payment that is done still exits with 0, or a job would repeat it.

**Test.** `OutputTest.aResultThatCouldNotBeWrittenIsAFailure`, with processes that write to `/dev/full`. The review's own test failed before the fix. Its script on four real nodes now exits with 0.

**Cost.** A statement that is piped into a reader that stops early exits with 1.
