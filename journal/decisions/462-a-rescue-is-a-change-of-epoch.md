# A rescue is an ordinary change of epoch

**The problem.** With three disks of seven lost, the three may not sign until the others move on, and the other four cannot move. Nothing could end that.

| Option | Against |
|---|---|
| A restart certificate of its own, signed with the operators' keys | a second way to get from one roster to the next, in both client libraries, the receipt file, the snapshot's chain and the archives. Blocks that had no certificate would never get one |
| Let the emptied nodes catch up and sign shares on the running network, then have each sign one empty block | it leans on how catching up behaves in a stall, which is tuned for speed and changes often. Nodes could be at different heights when they sign |
| **Offline: merge the logs, and certify each block and a last one with the block keys** | the emptied nodes cannot compute a state root |

The third was built; the others were only reasoned about. No client changed. A node without state signs once f + 1 have, or after copying a ledger, which it checks against a certified root.

**What was nearly missed.**

- A restart with an empty body would change the state without taking a position. So it is a ruling that names nobody, which no ordinary block can hold.
- After the restart the emptied nodes would wait again, in the new epoch, for others to move on. Signing therefore resets the file beside the key ([460](460-the-last-slot-beside-the-key.md)).
- That made a second hole: such a node starts from the genesis, believes its disk, and could sign in the old epoch while it catches up, together with those who stayed away. So the same file gives it no seat before the new epoch.
- Two thirds of the signers can all be nodes that never held the last blocks. So `sign` waits for every seat's offer, unless the operator names those to go without.

**What an attack on the first version found.** One liar could defeat it in two ways. It could offer a certificate above every ledger without its block, and then nobody could reach "the highest certified block": now the logs
take over where the bodies end. Or it could let some sign one plan, then reveal a private witness and have the rest sign another, and nobody may sign twice: now a signer must be given the restart's hash from outside the folder.

**Tried.** `RescueTest`: seven processes at some 300 payments a second. In one case three lose their disks, four signatures are refused and five restart the network. In the other no surviving ledger has the last receipts'
blocks, and they come back from the event logs with the same positions.
