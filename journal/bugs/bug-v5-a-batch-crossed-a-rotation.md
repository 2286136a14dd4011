# Of a batch that crossed a rotation, only 256 references reached the new key

**Found by** a model that tested [the forwarding](v5-n-64-to-66-heirs-of-closed-posts.md) on real processes, and had not written it.

**How it showed.** The port paid one payee a batch of 900 with sealed references, while the payee rotated to a key on another device. All 900 were paid after the rotation. The new key could not open 530 of them,
and 342 in another run. A batch of 200 lost none.

**Cause.** Each payment was forwarded in a share of its own, 786 in that run. A reader looks only at a sender's newest 256 shares.

**Fix.** `Forwarding` has the payments to one payee take turns, and all that come during a turn share the next one's read of the card and its share. Two reruns sent 3 and 4 shares, and every reference opened.

| Option | Against it |
|---|---|
| Readers look at more shares | Older readers would not, and a sender could keep one busy |
| Wait a fixed time for more payments | It would delay every `close` of an outbox |

**Left.** The TypeScript outbox still sends a share for each payment. It takes over 256 of one payer's payments to one payee on their way at once. That was read, and not tried.

**Test.** `PortStoreTest.soDoThoseOfABatchInAFewShares`, which counted 24 shares for 24 payments before.
