# clients-98: "Collect" said "Nothing was sent" when one of two rents was sent and paid

Found by a tester, on real nodes. Twin: clients-94.

**How it showed.** The link broke as the first of two collections went out. The form said that nothing was sent, and the tenant had paid. The first one's own notice was shown too.

**Cause.** The second one's failure stood for the whole form.

**Fix.** The page tries each, and names the mandate of each failure.

**Test.** `treasury.test.ts`, "of two rents". Seen to fail before the fix. The tester's script holds on four real nodes now.

**Cost.** None.
