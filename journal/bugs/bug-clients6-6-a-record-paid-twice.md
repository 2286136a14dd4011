# clients6-6: The page paid for one record twice, with no warning

**Found by** a tester of the clients, in a browser. A member booked a room with a payment, opened the page again, and entered the same.

**Cause.** The form replaces whatever version it finds, and only other payments' reviews looked for an equal one.

**Fix.** The record says what its owner paid. If that is the member, and the new one has a payment too, the review warns, and its button says *Pay once more*.

**Test.** The browser test "of two who book one slot one pays".
