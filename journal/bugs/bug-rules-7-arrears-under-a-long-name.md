# rules-7: Arrears under a long name could not be paid

**Found by** a tester of the ledger's rules, on real nodes.

**Cause.** A mandate's name may have 100 bytes, and a reference 64. Once the mandate had ended, only a reference could pay its months.

**Fix,** from version 3. A long name has a short reference, made of its start and the hash under which its claims are kept (`ClaimReference`). `commons claim pay`, the page and both libraries use it. Limiting new names, as the tester proposed, would have left the existing debts unpayable, and a treasury's officers cannot send a collection.

**Test.** `OwedOrPaidTest.arrearsUnderALongNameCanBePaid`, which fails under version 2's rules. The tester's script and its control pass.

**A fault of the first fix,** found by reading it again: the short form stood for any claim. So a creditor could name one invoice such that paying it paid another. It now stands only for a long name. `anInvoiceThatIsCalledLikeAShortenedNamePaysNoOther` was seen to fail.
