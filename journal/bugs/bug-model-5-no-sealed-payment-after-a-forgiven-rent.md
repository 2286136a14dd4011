# model-5: No sealed payment went to a landlord whose rent was forgiven and had ended

**Found by** a tester who attacked the fixes of the rules, on real nodes. The fix of rules-3 caused it. Until the month was over, every sealed reference got *unseen name*.

**Cause.** A sealed transfer must list each name that the ledger knows between the two, and those now include settled rents. The clients found names only in mandates, claims and lines, and such a rent is in none.

**Fix.** Both libraries also take the marks from the payer's record. A reference that has such a mark stays plain.

**Test.** "the library and the command seal a payment to a landlord whose rent was forgiven and has ended".
It fails without the fix. The tester's script passes.

A tester then read that 64 plain references to one landlord pushed those marks off the list. They now take the place of the oldest lines' marks (`PublicNamesTest`, `dues.test.ts`).
