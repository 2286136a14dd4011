# k-44 and k-46: Seeds in which motions failed, or a node did not keep up

**Found by** sweeps of fresh seeds ([882](../decisions/882-twenty-thousand-fresh-seeds.md)). Each was traced at `320b110c`, by printing every enactment's verdict and every period's state. In all four the order went on, and history stood still.

| Seed | What the trace showed | Cause |
|---|---|---|
| 7100723, 3002342 | An admission or a removal was refused hundreds of times, since an old seal was too thin. No new edition was ever opened | Most clocks had been minutes ahead, so the blocks' time stood still, and periods are reviewed by that time |
| 3019318 | An admission was refused while editions stayed open, and seats lacked their shards | On links set to 100 kB/s, the audits took what coding again needed. The run was given up at second 85. Given time it ends at 106, and with the audits switched off from second 25, at 60 |
| 3015024 | No period was ever sealed. The node that the message names kept up: it was only a round behind at the last look | Two of four seats' holds waited behind long posts, which the simulator had put into their queues past the limit on peers' batches |

**Fixes.** Version 3 reviews periods by height while the time stands still (`ShardHoldersTest`). But every seed was founded in version 2, so 7100723 still failed, and no seed tried any rule of version 3 unless it upgraded.
A fresh seed's network is now founded in the newest version, as a real one is, unless its plan has an upgrade. Scripted tests and scenarios stay in version 2, since another genesis is in effect another seed.

A node's own holds and proofs now go ahead of peers' batches. `MempoolTest.itsOwnHoldsDoNotWaitBehindPeersBatches` fails without that. A real node's queue is bounded, so there the wait was short.

All four seeds pass. 3019318 takes 64 simulated seconds. Its cause is mended by the pause between audits, whose test is `ShardHoldersTest.anAuditLeavesASeatAlone...`.

**A wrong guess.** In 3015024 the holds seemed to go stale, since they are repeated in bursts and the depth was 4. Spreading the repeats changed nothing, and a trace showed those events being ordered.
