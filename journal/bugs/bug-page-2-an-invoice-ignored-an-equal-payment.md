# page-2: Paying an invoice ignored an equal payment

**Found by** a tester of the page, in a browser. 7 was paid by hand as "No. 9". That invoice then came, and was paid with no warning.

**Cause.** Only the review of an ordinary payment searched the statement.

**Fix.** Both reviews use one search.

**Test.** "an invoice warns of an equal payment that came before it".
