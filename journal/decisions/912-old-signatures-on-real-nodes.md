# 912: Old signatures of every kind, offered to real nodes

By a tester who wrote none of the lineage or the move. Two networks of four real nodes were founded, one by `b1de3a53` and one in version 2. Every figure is from one run, on four crowded cores, at about two payments a second.

Each network went through the same history, and the first then moved by a vote:

| Branch | |
|---|---|
| A | It goes on from a backup, and admits a seat, which ends epoch 0 |
| A2 | All machines go back to that backup and run again, so every honest key has really forked |
| B | A rescue from an earlier backup begins another epoch 1 |
| C | A second rescue, from the later backup, gives all three up. This one runs |

Node 3 kept the ledgers, logs and messages of A, A2 and B. It answered its peers from them, named their epochs, and sent everything again: events, tickets, shares, certificates, vouches, holds, actions, alarms, and proofs of
forks within a branch, across two, with a live event, and in version 1's form. Node 2 came back with each branch's disk, an old one or none, and at first heard only node 3. Copies of A and B served the command and the TypeScript library.

## What held

No honest seat was convicted, no action took two positions, every receipt of C stayed, and every balance that an honest node gave was right. A node that had been led onto A or B answered nobody.
Attestations for four old epochs were refused, as were the first rescue's papers, and a third rescue went through in their folder. When node 3 itself carried a proof that paired a live event with an old one, it alone was convicted.
Three nodes were each killed five times in the move: with the copy begun, with the proof, between the renames, with the log moved, and once open. Nothing was lost.

## What did not

| Fault | Mend |
|---|---|
| **One liar showed B's restart to a late disk of C.** The node set a sound ledger aside, and listed ten payments as given up that the ledger holds. Its operator is told to make those good | An end below the ledger counts only once more seats than can be lying name an epoch beyond it. Until then no snapshot begins |
| **A disk of B saved only its blocks from C's restart on,** 218 to 306, though it had parted at 115. The rest would have been deleted in 12 hours | It saves from the lower of the two ends |
| **Version 1's end of epoch 1 also verifies after B's restart.** An empty node that the liar had answered then served, but could give no receipt from position 9 on. The splice is inferred from that, and shown by a test | After an epoch of version 1, the next id also hashes that epoch's id. Any block of version 2 then fixes the whole lineage |
| **One liar kept a returning node out for a minute,** three times. It answered each search with the lost branch, and the honest, whose next change did not fit that, became the suspects | Each attempt follows one guide, drawn from those who name the epoch. Such nodes were then back in 11 to 16 s |
| **`commons outcome` overwrote the saved receipt of a lost action,** since the file is named for its position. So would a new payment there | Another action's receipt gets another name |
| In a network founded in version 1, a damaged manifest ended the process at every start, where other nodes set the ledger aside | The look at the manifest is inside the handler that was there for it |
| By reading: a node that fills a gap would keep abandoned blocks of version 1. In the one run, the liar was a suspect before it got that far | Between a rescue under version 1 and the move, blocks are fetched backward by hash, one at a time. Checking forward would not do, since a gap may begin where history was released |
| A client believed a receipt of A's epoch 1 under version 1 | None: [known-6](../bugs/known-6-abandoned-blocks-of-version-1.md) |

The chained id could have been confined to networks with a rescue under version 1. Other people's verifiers would then have had a case that nearly nobody tests.

**A flaw of the first run.** Node 3 also sent forged tickets and signatures while node 2 came back. That is two faults among four, and the network stood still until the run was ended. Later, node 3 lied only in its answers and its status during a return.

## Not tried

More than four nodes, more than one liar, a heavy load, a move by a rescue, running archives, the page and the mirror. Proofs of forgeries cannot be sent, so only alarms were. The attestations were signed anew for the old epochs.
Version 1's shares went only inside its certificates. Its rescue papers are refused, but with a decoder's message that does not name the cause.

## Capturing version 2

`migrate/fixtures/capture` refuses version 2, and its program does not compile against it: `PendingFile` is gone, and `DemoNetwork.found` and `RunningArchive.start` each take one more argument. With those three edits, and a vote for
version 3, a copy of it wrote all eleven moments. It then lacks all that is new: claims, refunds, credit, a unit with decimals, closed spaces, sealed references' keys and erasures, polls, records, an outbox with an unsent action, statements' proofs, a mirror,
private reading, history that only shards hold, a period that is being coded again, a late disk's file, and a network that has moved from version 1.
