# 754: a second reading of the late changes to tests, and cheaper disasters

## The changes of `b292f5de..03dea6fc`

Read by a model that wrote none of them.

| Change | As strict? | Now |
|---|---|---|
| `RecoveryTest.aNodeIsNotBack...` keeps history from being sealed | Its assertions are, and they need that. But it no longer showed a real node waiting for its shards, or an archive filled through one that has only shards | `norIsItBackUntilItHasItsShards` shows both |
| The simulated operators gave a removal up | No | Gone, with [history-16](../bugs/history-16-a-liar-blocks-a-removal.md) |
| `late-disk-answers` went to `ReadGateTest` | No. That tried only an epoch of another number, and not whether the node heeds the gate | The disasters catch it again, and the test has the same number too |
| A class counts as hung after 50 minutes | No | 30 again |
| `payload-not-signed`, and the two bugs of `ServeQuota`, went to tests of the class itself | Yes, for those bugs. The simulated tests stay | |
| `pages-never-slowed` likewise | No scenario needed the slow lane | The lane is gone ([history-15](../bugs/history-15-long-texts-on-thin-links.md)) |
| `forgiven-before-certified` was removed | Its test stays, with the same bound. The line that it changed only paces a node's own events | Still without a test |
| `OldBlocksTest`'s 512, and `SetupTest`'s line 9 | Yes. They follow a constant and a file | |
| `ReturnIntoAnOverloadTest` and `weak-uplink` expect a miss | No, but both say so, and fail once it is mended | As they were: [load-13](../bugs/load-13-a-return-into-an-overload.md), [698](698-more-traffic-on-a-weak-uplink.md) |

## Why the disasters had lost the late disk

A late node's log is ahead of its ledger, and nobody certifies those rounds any more. That alone keeps it from answering, with or without the check of its epoch. Without a log a seated node is not counted on, and is quiet too.
A first new blow left a node without a seat behind, and caught the bug in neither of two seeds, again for its log. It now loses its log as well, and seed 6 catches it. The blow comes last, in a third of the seeds, so their earlier stories are as they were.

## The cost

By a profile of six seeds, pairings took about 70% of a run: tickets first, then certificates. [690](690-whole-nodes-in-the-simulator.md) had found a shared cache not worth a hook, but rounds have doubled since.
`KnownSignatures` checks each ticket once for all nodes, and knows the sum of shares that it saw being made. A start, a rescue and the clients still verify for themselves.
Six seeds took 91 processor-seconds at `03dea6fc`, and take 54 with the new blow in two of them (one run of each, side by side, on a busy machine).
