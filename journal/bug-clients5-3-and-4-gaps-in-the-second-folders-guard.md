# clients5-3 and clients5-4: A second folder still paid a part, or an unread reference, again

**Found by** a tester of the clients, on real nodes, in an attack on [k-23](bug-k-23-a-second-folder-paid-again.md)'s fix.

**A part of an invoice.** `claim pay` of 25 on two devices paid 50. We had left out all requests, since "the ledger guards those". It does not guard one that pays towards a claim. Both kinds are now searched for.
`claim pay` without an amount is not, because last month's rent looks just like this month's, and what is left cannot have been paid.

**A reference that does not open,** after a recovery or because the payee erased it. It was compared as its sealed text, so a payee could switch the guard off. It now counts as equal, unless this folder sealed it and so knows better. The private copy of that comparison is gone.

**Cost.** For 35 days after a recovery, the same amount to the same payee needs `--again`, whatever its reference.

**Test.** `SlipsTest.aSecondFolderDoesNotPayTheSameReferenceAgain`. Both new checks were seen to fail.
