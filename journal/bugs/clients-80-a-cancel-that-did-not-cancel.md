# clients-80: the page's "Cancel" closed a payment that was being signed, and it was then made

Found by a tester, on real nodes.

**How it showed.** No node answered. The member pressed "Pay now", and then "Cancel". The confirmation closed, and the payment was made when the nodes were back.

**Cause.** The two buttons knew nothing of each other.

**Fix.** "Cancel" goes while the payment is being signed, and comes back if that fails. The same for "Allow it".

**Test.** `trouble.test.ts`, "a payment that is being signed offers no way to cancel it".
Seen to fail before the fix. The tester's script holds on four real nodes now.

**Cost.** None.
