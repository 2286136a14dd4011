# An epoch is named by the block that began it

**The problem.** A rescue can give up the end of an epoch, and begin another of the same number with the same keys. Signatures named only the number. So the lost blocks passed for true ones
([archive-20](../bugs/archive-20-a-block-of-an-abandoned-epoch.md)), a late disk served them ([rescue-24](../bugs/rescue-24-a-late-disk-in-another-epoch-of-the-same-number.md)), and each honest key's first events in the two
epochs made a proof of a fork. In memory, one liar's event convicted seven seats of ten with those, three epochs and a year later, and left three liars a supermajority.

| Option | Why not, or why |
|---|---|
| The roster names the block that began it | Circular: that block holds the roster's hash |
| Every header holds the id | Changes the header and every receipt, and old ones need a second decoder |
| Derive the id, and sign it beside the block's hash | Chosen. Headers and receipts keep their bytes. The certified roster's version picks the rule, and may not fall |

**An id alone was not enough.** Two rescues from one backup made the very same block, and so the same id. A restart now takes a nonce into its `eventsHash`.

**Events carry the id,** at 32 bytes each: 0.64 Mbit/s into each of 300 nodes at 2,493 events a second, by arithmetic. A receiver could fill it in from the number. But the link's thread hashes
an event before the replica sees it, perhaps an epoch early, and a foreign event would look like a bad signature. The simulated peak on 300 nodes had a p99 of 942 ms with it and 1,012 without, one run each. New hashes give another run, so that is no gain.

**How long a fork counts.** Only in its own history, and only until the next restart. Machines that were all rolled back sign their slots again before anyone stops them, and a liar could otherwise keep those proofs for after the rescue.
To count a fork in just the next epoch would be simpler, but lets a forker go if two epochs end quickly.

**One type.** `Lineage` replaced the separate checks of the client, its files, the ledger, its audit, the archives' reader, the gap filler, the snapshot and the start. They had differed: the audit did not ask
whether a block lay past its epoch's end, and only the gap filler asked whether it lay before its beginning.

**What went wrong.** The first step read the lineage from the disk while installing a snapshot, before the snapshot's changes of roster were saved, so no snapshot could cross an epoch's end. No quick test of the ledger does that; the long ones and the simulator found it.

Version 1's forgeries were at first judged with today's decoder of actions. A tester saw that a liar could carry an action of a later form before the move, be convicted, and so make every audit fail at that block.
Audits and the command now use the frozen decoder (`V1Judge`). The library alone still calls such a proof unproved.

**Not mended.** A certificate of version 1 still passes in any epoch of its number and keys.
