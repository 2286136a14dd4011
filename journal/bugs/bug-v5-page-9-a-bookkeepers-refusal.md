# page-9: A bookkeeper heard "No mandate allows that" for two different causes

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** For a cent too much, and for an invoice that was paid already.

**Cause.** The ledger checks consent first, so that no stranger learns what is paid. A repeat that no longer fits the allowance therefore gets the same verdict.

**Fix.** The page looks in its own receipts for the same payment, and else says that the allowance does not cover it. It names what is left if the bookkeeper may read the treasury. Private nodes show an allowance to nobody else.
A repeat from another device that no longer fits is still told only of the allowance, which is true.

**Test.** In `web/browser/access-words.test.ts`.
