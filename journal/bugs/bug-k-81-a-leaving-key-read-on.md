# k-81: A stolen key read on until its removal was due

**Found by** reading, and written into the manual as a limit. For three days a thief could follow the account's statement, its spaces, and every treasury of which it is an officer.

**Cause.** A node asked only whether the account still had the key.

**Fix.** It now asks whether the account keeps the key, as the rules do for spending. So does an archive, and so do the readers whom that key has named.

**What stays.** A thief can move to remove the owner's key too, and the node cannot tell which it is. So that key still reads what an objection needs: the record, which has the votes, the next number and the balance. A first draft gave it no more. But a thief can use the number of the owner's halt, and the outbox then asks which action did, so those lookups stay too. So do the account's own lists, which `commons account` and the page read beside the votes.

A node that lags cannot know of a later block, so it shows a former reader the state that they could read then.

**Tests.** `PrivateDoorTest.aKeyThatIsBeingRemovedReadsNoStatement` was an expected failure. The one before it holds the other side.

## Why the balance is still open in version 4

Three mends were read through, and none was built.

| Option | Against it |
|---|---|
| Keys, votes and numbers in a tree of their own | The votes are provable without the balance already. The numbers change with each action, so each transfer would hash a second leaf |
| Refuse the record once no vote of that key can stop the motion. While one can, a halt gives a thief everything back anyway | It hits the owner whose guardians collude. Without a number she can no longer stop a rent or vote for a ward, and the page warns her from that record |
| An unproved next number for such a key, and an objection that needs no proof of its fate | The one to try. A lie costs only a retry, since a repeated halt is harmless. But both outboxes and the page read the account before and after each action, and so does every program of version 3, which could then no longer object |

A fault in any of these costs an account, and the leak costs three days' sight of a balance that the key could read until then and cannot spend.
