# 521: What a rescue names, and what a late disk keeps

## Two restarts from one backup were the same block

An epoch's id is the hash of the header that ended the one before. A restart was a function of the ledger alone, so two rescues from one backup began two epochs with one id, and honest nodes' events in the two made proofs of forks.

| Option | |
|---|---|
| The plan's time in the header | The planner chooses it, and block time would jump by one node's clock. |
| A new kind of ruling, with a version and a nonce | A new encoding in three implementations, and in version 1's frozen rules too. |
| **The nonce in the header's running hash of events** | A restart orders no event, so the field is free. The target version is in the header already, by the next roster's hash. |

The nonce is the hash of the plan's offers, each of which has a random salt. A locked node must plan the same restart again, so a plan carries its nonce.

**That opened a hole.** A liar can say that it is locked on the restart of an *earlier* rescue, and it holds everybody's endorsements to show for it. Nodes that are back on their backups would sign it, take themselves for new, and fork in
an epoch that they had run in. Refusing old nonces would leave honest locked nodes stuck. So anybody may sign, but a node counts as new only if it endorsed the plan whose own offers give the nonce, or if `*.signed` named its last
event before the lock. Otherwise it waits as after a lost disk, which at worst costs another rescue. `aNodeThatHasForgottenDoesNotBeginTheEpochOfAnEarlierRescueAgain` shows it.

**The cost.** Planning again used to give the same restart, and now gives a rival. So a node that endorsed by a fast clock ([rescue-13](../bugs/rescue-13-a-fast-clock-releases-locks.md)) must now be left out, or waited for, even if the blocks are the same.

## An epoch that is told by its number

An operator who said "epoch 1" could be shown a plan for another epoch 1. `offer` now prints 64 bits of the id too, and `endorse` looks for that in the plan's lineage. The bare number still works, since scripts pass it.
Plans, endorsements and locks hold the whole id. An offer or a ledger of another history is named as such, where its changes of roster used to be skipped.

## Every operator gives too low an epoch

Tried. One case could be mended: a node had lost its ledger's change of roster and its `*.signed`, and its event log still showed the later epoch. It told of the ledger's epoch, and endorsed. It now refuses (`norIfOnlyAnEventLogDoes`).

The rest cannot be. If no node that takes part holds a trace of the later epoch, each sees just what it would if there had been none, and must sign ([rescue-2](../bugs/rescue-2-a-planner-chooses-the-roster.md)). Refusing a number below the node's own would catch
only the nodes that refuse anyway. Requiring it to equal the plan's would teach operators to copy it from the planner.

## A late disk deleted what only it held

It set its ledger aside, and emptied that after 12 hours, because an erased text must leave a node's files within a day. Keeping the whole ledger would break that for every post. So the node saves only the blocks that were given up, with
the texts of their posts, which are in no ledger that could erase them. A receipt file for each action needed no new format, but each holds the genesis, and a rescue from a backup may give up millions. `commons rescue given-up` reads the one file.

## One sound ledger was not enough

Three nodes of four lost their ledgers, and the fourth had come back by a snapshot after the first blocks were released. It could give no block 1, and a snapshot needed two offers, so the network stayed down.

The count of offers was never for safety: a snapshot is certified. It keeps a liar from luring a node that could help into a restoration that nobody serves. Reading blocks from the archives would have brought HTTP into catching up, and a replay of all history.
Taking one offer whenever a node is stuck would let one liar draw honest nodes out of every stall. So one offer is taken only by a ledger that is further behind its own log than the graph's depth, has nothing to certify, and has stood still for 10 s.
Four real nodes then served again 18 s after their start (one run, on a shared machine). `LedgersBehindTheirLogsTest.alsoIfThatNodeLacksTheBlocksWhichWereReleased` fails without it.
