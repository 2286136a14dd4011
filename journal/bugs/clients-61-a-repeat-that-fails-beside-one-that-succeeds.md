# clients-61: a repeat that failed beside one that succeeded advised a repeat that paid again

Found by a tester, in the fix of clients-2, on real nodes. Twins: clients-62 and clients-63, which the same rule mends; clients-2, clients-3, clients-26 and clients-53, whose rules it replaces.

**How it showed.** In a stall a payment timed out, and two repeats overlapped. One timed out too, and said to repeat the command. The other got the receipt. The advised repeat made a second payment.

**Cause.** The command guessed whether it was a repeat: by a lock, by an age of 30 minutes, and by who had removed the pending file. No guess can be right. "A fails, B succeeds, C starts" leaves the same folder whether C is
A's retry or a new payment, and "A fails, B starts" the same whether B is a repeat or a second till.

**Fix.** It does not guess (`EqualActions`, and OPERATING.md, "Repeating a command"). While the folder has an equal action that is done or may yet be, a command signs no second and does not exit with 0; `send FILE` and `--again POSITION`
say which is meant. A file is removed only by the command that made it, as its last step, and only if no other command has found it. The lock, the 30 minutes for payments, and the special cases of `send` and `outcome` are gone.

Rejected: remembering every payment for ever. It would also cover a command that is killed between its last step and its exit, when it has shown and saved the receipt; but every second equal payment would be refused, with no fault at all.
Short of that no rule can cover it, since such a command leaves what one that ended leaves. On a busy machine that moment lasted 15 to 20 ms, which is the JVM ending; none of 51 random kills hit it. `--sign-only` and `send` have no such moment.

The page needs no change: it refuses an equal payment while one waits, and never shows one action's receipt for another. The libraries take nothing for a repeat.

**Test.** `InterleavedRepeatsTest` runs payments, `--again`, `send` and `outcome` in random orders, up to three at once, with lost actions and lost answers. It fails on the code before. So did
`RepeatsTest.andThoughOneOfThemFailsAndIsRepeatedAsItAdvises`. The tester's script on four real nodes now ends with one payment.

**Cost.** The repeat of a payment exits with 1 even when it finishes it, and says that it is done; a job that needs 0 uses `send`. After one repeat, every equal payment from that folder needs `--again` or another reference, until the files are deleted.
Of equal payments that are started side by side, one is made and the others are refused. Tests that expected a repeat to exit with 0, or the next equal payment to go through unasked, now expect the refusal, with the same balances.
