# Rs.500 weighed half a rupee

**Found by** a model that tried 90 pairs of [weights](bug-v4-weights-as-people-write-them.md). `Rs.500` and `Rs.1000` were read as 0.5 and 0.1, so the smaller got five times the share of the larger. So were `kr.50` and `Fr.50`.
And `50¢` beside `2.00` counted as 50 to 2.

**Cause.** A point belonged to the label only if a space followed it. And a bare number may stand beside any currency's sign, which that of cents is too.

**Fix.** In the command and the page, a weight that begins with a point or a comma right after a letter is refused. `Rs. 500` and `$.50` are read as before. Cents need their sign in every row.

**Tests.** Two cases in `web/test/sheets/cases.json`, which both libraries read. Both gave rows before.
