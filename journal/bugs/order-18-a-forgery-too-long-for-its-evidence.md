# order-18: one liar, with one item, halted every honest node for good

Found by a tester, in the fix of [storage-21](storage-21-erased-texts-stay.md), which caused it.

**How it showed.** One liar of four real nodes carried a forged item of 17,408 bytes. The three honest nodes said `halted: 17423 is over the limit of 17408`, and again after a restart without the liar.

**The cause.** Evidence shows an item that has the shape of a post in its bare form, with a hash of 32 bytes for the salt and text. Those can be as short as 17 bytes, and a forger can fill the rest of an item with one long number.
So the bare form was longer than an item may be. The block was written, and could not be read back to be hashed.

**The fix.** The item in a forgery's evidence may be longer by a hash. No hash changes. The page's library reads no evidence, and the check from outside has no such limit.

**Test.** `PayloadTest.aBlockCanHoldTheLongestForgeryInTheShapeOfAPost` failed with the same words. In the first case, run again, every payment has its receipt and the liar is convicted.

**Cost.** Older code cannot read such a block, or such a file of evidence.
