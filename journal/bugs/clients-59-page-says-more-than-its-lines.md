# clients-59: the page said more of payments than their lines showed

Found by a tester, by reading.

**How it showed.** It said "No payments yet" and that these were all, while the lines were still on their way. It said "You have been paid 60" of 100 received and 40 paid. It said "Saved" without a date, also of a payment that it found again a month later.

**Cause.** The first two did not wait for the lines, and the third was the rise of the balance.

**Fix.** The statement claims nothing until its lines reach the balance. What was paid in is summed from the lines; where over 100 came between two looks, those that were not fetched count by their net sum, so the figure can still be too low. "Saved" says when it was done.

**Test.** `web/browser/news.test.ts`. All three parts failed before the fix, and are the first cases.

**Cost.** The notice of a payment comes one request later.
