# A forgery's alarm, and the end of old keys

Both were found by reading.

**A node that spotted a forgery told nobody** ([351](351-spot-checks.md)). With one forgery among 200 honest nodes, two halt on average, and the rest go on serving a network that a third can rob.

| Option | Why not, or why |
|---|---|
| Halt on a proof of the forgery | One liar can forge, show its own event, and halt everybody |
| Halt on more alarms than can be lying | A sample of 1% never raises so many |
| Check all of the event, and halt if this node has trusted it | Chosen. That shows the fault bound broken to this very node. A liar gains one check of one event in each epoch |

It needs the event, so an alarm that comes after the graph has dropped it does nothing. Nor does it come in time to keep the block from being certified, if the event is trusted late.
`CollusionTest` has a node halt that sampled nothing.

**The manual had a replaced key moved aside,** though a supermajority of any past roster's block keys can certify another history. The command cannot destroy it at once: if the vote fails, the old key still holds the seat.
So it renames the file, and the node overwrites and deletes it once it serves under the new keys. Backups, and disks that do not write in place, are still the operator's to clear.
