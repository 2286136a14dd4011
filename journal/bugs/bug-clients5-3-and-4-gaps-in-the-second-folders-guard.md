# clients5-3, 4 and 7: A second folder still paid a part, an unread reference or a link again

**Found by** a tester of the clients, on real nodes, in an attack on [k-23](bug-k-23-a-second-folder-paid-again.md)'s fix.

**A part of an invoice.** `claim pay` of 25 on two devices paid 50. We had left out all requests, since "the ledger guards those". It does not guard one that pays towards a claim. Both kinds are now searched for.
`claim pay` without an amount is not, because last month's rent looks just like this month's, and what is left cannot have been paid.

**A reference that does not open,** after a recovery or because the payee erased it. It was compared as its sealed text, so a payee could switch the guard off. It now counts as equal, unless this folder sealed it and so knows better. The private copy of that comparison is gone.

**A bill that was paid by hand, and then by its link,** or the reverse. A transfer neither leaves a mark nor is stopped by one. Only a pair of requests is now left to the ledger.
A run's row and a collected rent are still not searched for.

**attack6-1.** A new tester found that fix's gap. `link pay --again` goes as a transfer, but we searched as for the request, so a second folder paid a third time. The search now goes by what is signed.

**Cost.** For 35 days after a recovery, the same amount to the same payee needs `--again`, whatever its reference.

**Test.** `SlipsTest.aSecondFolderDoesNotPayTheSameReferenceAgain`. A check of each of the four was seen to fail.
