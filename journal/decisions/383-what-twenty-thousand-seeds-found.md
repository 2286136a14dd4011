# 383. What 20,000 seeds found, and a stall that is not mended

## Three seeds that never came back

Of 20,000 fresh seeds at `104fba4`, three broke P6. Each had four nodes, uplinks of about 2 Mbit/s, and a node that was still fetching snapshots two minutes after the healing.
Printing what its peers were asked, and what they sent, showed three causes.

| Seed | Cause | Mend |
|---|---|---|
| 8111414, 8111799 | Blocks waited at the peer behind pages of 2 MB, so the node took itself for stuck and began another snapshot | Chunks are served last |
| the same | A page that came after that was thrown away, though the new snapshot lacked it too | A chunk that is still lacking is kept |
| 8113808 | A restoration took longer than the replay limit's worth of blocks, so each one called for the next: 36 in all | After one, the next must gain twice the lag that it left |

The last could have happened in earnest: the limit is 26 s of the peak, and a wiped node with full quotas has taken 39 s.
All three pass with the mends (`9996046`, `d2d4805`), and so did 20,000 more fresh seeds. But a seed's run shifts with any change, and the first two mends have no test of their own.

Of another 20,000 at `22259ca`, two failed: 9501086 and 9503582. Both plans give every link a queue of 1.5 to 2.7 MB for good, and both have long posts. The node orders and serves, but never gets
its older posts, apparently because a page is longer than the queue. Real queues hold 8 MiB, and the longest page is 4.3 MB. **It is not mended.** Pages should go in slices, as blocks do.
A further 20,000 at `4875078` all passed, but these two still fail there.

## A flood that outgrew its test

`aFloodOfEventsIsCutToItsCreatorsBudget` allows twice the events of a healthy run, 1,484. After a small change to the simulator's costs it had 1,779: the liars spent seven seconds' savings
on events that could only wait. With savings that shrink as the slowdown sets in it had 1,531, and with waiting events counted twice it passes (`0dc54f7`).

That was too blunt. An attack on it found that an honest chain which the others get only after a long open election then counted double against their own: at the pace of 300 nodes,
rounds resumed after 150 s instead of 22. Now only what waits *beyond* the honest count is counted twice, which gave 22 again. That case has no test yet.

## Liars at a change of epoch, at 300 nodes

    ./commons sim --scenario liars --nodes 300 --peak-seconds 10

With the time scaled so, 24 forkers and 24 fork bombs set in just as a suspension ends the epoch, and 100,000 unordered actions are sent again. No promise breaks, but almost no receipt comes for 10 to 15 s.
At `c0a0b2c`, before the merge and the beat, the same took about 4 s, with p99 6,029. With 150 nodes it takes 2 s, and with a twentieth of the load hardly any.

The nodes' downlinks fill. The first events of the epoch are full, and the forks make them fail to match their compact form, so each is pulled again in full, payload and all.
The answers queue, and are asked for again: one node asked 13,000 times while it admitted 3,500 events.

| Tried | Result |
|---|---|
| A first guess, the processor: vouch again for events whose vouch a fork had voided (`104fba4`) | the same stall; `fork-bomb` p99 3,883 against 3,768 |
| Do not ask again while the node's own link is congested (`497f0a5`) | the same stall, p99 14,811; `fork-bomb` 3,965 |

Both are removed. [403](403-hashes-alone-and-three-heuristics-less.md) mended it later. **What to try next:** a node that holds the compact event lacks only its parents' hashes, and of those only the forkers'. An answer with just these would be
under a kilobyte instead of tens. The burst of re-sent actions could also pass through the mempool's window.
