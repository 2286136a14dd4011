# door-15: JSON could not look up a number of 19 digits

Found by a review.

**How it showed.** `/v1/accounts/N/action?number=K` gave 400 for the used number 2^61.

**Cause.** `Target` took at most 18 digits.

**Fix.** It takes 19. An overflow is still malformed.

**Test.** `LongNumbersTest`.

**Cost.** None.
