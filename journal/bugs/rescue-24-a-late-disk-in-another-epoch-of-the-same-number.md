# rescue-24: a late disk whose abandoned blocks change the roster takes its epoch for the network's

Found by a review of [rescue-22](rescue-22-a-late-disk-keeps-an-abandoned-branch.md), and by a tester who attacked that fix. Mended by [500](../decisions/500-an-epoch-is-named-by-the-block-that-began-it.md) and [501](../decisions/501-which-history-wins.md); what follows is how it stood before.

**How it showed.** One ledger held a change of roster, and a post after it. The other three nodes were put back to their backups, and rescued without it. So there were two epochs 1, with the same keys.
The late node, a real process, said `serving` as soon as it had two links, and the command took its proof of the post that had been given up. No liar was needed.

**Cause.** Peers tell each other an epoch's number and a height, and no hash. The mend of rescue-22 looks only at peers in a later epoch.

**Fix, in part.** A node that starts in any epoch but the first answers no client until one more block is certified on top of its ledger (`ReadGate`). The network's next block does not fit an abandoned ledger, so the node diverges twice and sets that aside.

**Test.** `RescuePlansTest.alsoIfThoseBlocksChangeTheRoster`, whose case was seen to fail without the fix.

**Cost.** Such a node answers one block later, and not at all while the network certifies nothing. Meanwhile its log says, less than exactly, that it waits for peers whose ledgers are behind.

**Still open.**

- A liar, or a second late disk, that holds more of the branch gives the node that one block, and it serves. `RescuePlansTest.andALiarHoldsMoreOfThem` is expected to fail.
- **It can stop the rescued network.** The late node's log holds the others' events of the abandoned epoch, which pass for forks in the true one. On real processes, before the partial fix, all stalled when they reached those rounds (twice in two runs),
  and an honest node was convicted. Receipts went on once the late node was stopped and the others restarted. When it started together with them, no round ended. No later receipt was lost. The fix does not touch this, and it has no test of its own.
- By reading, a node that takes a snapshot before it gets the network's next block keeps its abandoned blocks below that.
- If the branch's roster has other keys, the node may be unable to check the network's blocks. In one run before the fix it served nothing, and had set nothing aside after 40 s.
  There its log also held the others' events of the abandoned epoch, which their backups had forgotten, `*.signed` too. Two of them halted on seeing their own signatures (compare [known-2](known-2-an-undeclared-rollback.md)).

Empty the folder of a node that a rescue went without, if it may be in a later epoch than the one that was rescued. It may then halt on its `*.signed`, as the tester's did, which harms nobody else.

**What was weighed, and not built.** A certified header that contradicts the ledger cannot be reason enough to set it aside. The abandoned branch is soundly certified too, so one liar could turn it on every sound node, and so could the keys of a roster that has handed over.
More seats than can be lying must name a restart where the ledger has another end of that epoch, and reads and snapshots must wait for their word. That needs a new question to all peers at each start.
The whole mend is for a roster, and so every event and header of its epoch, to name the block that began it. That changes every signed format, and was not tried.
