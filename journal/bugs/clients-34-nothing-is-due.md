# clients-34: `mandate collect` said "Nothing is due" from an old answer

Found by a tester, and by a review as a lead. Twins: clients-3, clients-31.

**How it showed.** In a stall over the month's turn it exited with 0, and collected nothing.

**Cause.** It took an answer of any age, as is right for signing.

**Fix.** The command and the page say so only from a current answer that is of this month by the device's clock, and not from its month's last 30 s. Otherwise they say that it is not known, and the command exits with 1.

**Test.** Two tests of `FalseNodeTest`. The page's side has no test.  Its script on four real nodes now exits with 0.

**Cost.** It exits with 1 in the last 30 s of a month, and when nothing is due on a device whose clock is over 30 s ahead.
