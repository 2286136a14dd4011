# k-81: A stolen key read on until its removal was due

**Found by** reading, and written into the manual as a limit. For three days a thief could follow the account's statement, its spaces, and every treasury of which it is an officer.

**Cause.** A node asked only whether the account still had the key.

**Fix.** It now asks whether the account keeps the key, as the rules do for spending. So does an archive, and so do the readers whom that key has named.

**What stays.** A thief can move to remove the owner's key too, and the node cannot tell which it is. So that key still reads what an objection needs: the record, which has the votes, the next number and the balance. A first draft gave it no more. But a thief can use the number of the owner's halt, and the outbox then asks which action did, so those lookups stay too. So do the account's own lists, which `commons account` and the page read beside the votes.

A node that lags cannot know of a later block, so it shows a former reader the state that they could read then.

**Tests.** `PrivateDoorTest.aKeyThatIsBeingRemovedReadsNoStatement` was an expected failure. The one before it holds the other side.
