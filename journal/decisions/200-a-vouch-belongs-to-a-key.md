# A vouch belongs to a key, and not to a seat

**The problem,** found by reading. A vouch is not signed: the link's key stands for it, and the replica is told only the seat's id.
When a seat's key is replaced its link is closed, but what it had sent is still in the replica's queue. A vouch that named the *next*
epoch, for a first event that a fellow liar had made ready, then counted as the word of the seat's new holder. With as many liars as
the new roster tolerates, that is one voucher more than can be lying, and a forged action would have been applied unchecked.
The simulator's links have no keys, so no seed could find it. The whole attack was not staged; `MeshTest` shows that such a vouch
reached the replica, and that it no longer does.

| Option | |
|---|---|
| Sign vouches | Not built. It is one more signature to check for every event. |
| Have the replica drop a replaced seat's link as the epoch begins | Not built. The mesh may be ahead of the replica, and hold the new key's link already. Nothing would connect it again. |
| **The mesh passes a vouch on only if its own roster is of that epoch, and seats that key** | It loses the vouches of a moment at each seam, and those events are checked instead. |

A status is attributed by seat in the same way, and has to cross epochs. A replaced key can therefore have one last answer counted by
a `Gate` that is still shut. That was left as it was, until [220](220-the-replica-knows-each-links-key.md).

The peer protocol's version is now 2. Parcels, fork proofs and the depth of the graph had changed while it stayed at 1, so two
releases would have linked up, and could have ordered a late event differently.
