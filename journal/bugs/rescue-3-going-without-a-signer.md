# rescue-3: going without a node that had signed could split a rescue's signatures

Found by reading, while [operate-2](operate-2-a-lying-planner.md) and its twins were fixed. It is what was left of [operate-5](operate-5-split-signatures.md).

**How it showed.** Of four nodes, one is away, and the others endorse a plan without it. One of them signs. The missing disk turns up with more on it, and to save that the operators make a second plan `--without` the signer, as the manual allowed.
The other honest nodes sign that. A liar has endorsed both plans and signs neither. Neither restart can get three signatures, so the network never goes on. No receipt is contradicted.

**The cause.** A node that has signed a restart signs no other, which is what leaves one history. The second plan's nodes could not know that the one that they left out had signed, and nothing bound them to the first.

**The fix.** A step `lock` between `endorse` and `sign`, with its argument in [RECOVERY.md](../../docs/ARCHITECTURE.md#why-a-rescue-is-safe). Nobody signs until all of a plan's nodes have locked it, and a locked node endorses no other restart
until more of those nodes than can be lying have endorsed another in a later plan.

| Considered | Why not |
|---|---|
| Locks that nothing releases | Two honest nodes can lock two restarts, and then block each other |
| Releasing without an order of plans | Only one honest node need know which of two plans came first, and its word alone could be a liar's |
| Numbered rounds | A liar takes the highest number. A plan's time must lie between the node's offer and its endorsement, so there is always a later one, and nothing to remember |
| Releasing only for a plan that all its nodes have endorsed, as in Tendermint | One early lock would keep the honest nodes from saving a late disk, unless the liar helped |
| Remembering only the newest plan that was locked | An earlier plan of the same restart, with other nodes, may be the one that was signed |
| Letting a locked node run in the old epoch | The network could make receipts that the only possible restart loses |

`plan` and `endorse` now work on a copy of the ledger. Otherwise a plan that came to nothing could carry the one honest state past the restart that another node was locked on.

**The tests.** `RescuePlansTest.honestNodesSignOneRestartEvenIfTheFirstSignerIsLeftOut`, whose form without `lock` was the expected failure, and the four after it. `aPlanThatComesToNothingMovesNoLedger` fails without the copy.
`RescueModelTest` finds this bug with the locks taken out, and a dead end for each of three simpler kinds of lock.

**The first case again,** on four real processes. Nobody signed the second plan. With the liar silent, the three honest nodes gave up the late disk, signed the first restart, and went on.

**The cost.** A command more for each operator, and new formats in the shared folder and in `*.signed`. The operators' clocks must agree to within the time between two steps. A late disk can be saved only until all but
a third of the first plan's nodes have locked; before, it was until a third had signed, at the risk above. A node without a state keeps its copy of the plan.
