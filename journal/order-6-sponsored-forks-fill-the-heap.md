# order-6: in a stall, sponsored forks filled the heap in four minutes. The crash is fixed; a stall in large rosters is open

Found by a review. A twin of [order-2](order-2-a-hoard-beyond-a-sponsors-means.md), which has the design.

**How it showed.** At one node of 300, two liars forked and 97 sponsored the forks. The graph passed 4 GB after 215 s.

**The cause.** Each sponsor had to be allowed whatever an honest one might have built on, and nothing limited that. And an event that came whole kept its own copies of its parents' names.

**The fix.** A sponsor has 512 MiB ÷ seats until its events are pruned, and all that comes from the bottom up has 1.5 GiB. A whole event shares the graph's names. A known forker's events are not checked ahead.
`SponsoredForksFillTheHeapTest`, the first case, passes, and so does `AvailabilityTest.amongThreeHundredPledgesDoNotFillTheHeap`. Both compute the bytes, and do not measure them.

**What is open.** A limit that keeps the heap can refuse an honest node. Each honest node may have built on a pledge of each liar's forks, and each liar can list a long chain of its own.
By the table in [SECURITY.md](../docs/SECURITY.md#hoards) three liars of 300 can so fill the room, and ten without any fork. The figure that stood here, 14, left out the names of old parents ([order-9](order-9-a-restart-backs-junk.md)) and the liars' own chains.
At 31 seats a third cannot. `AvailabilityTest.andLeaveRoomForTheNextHonestPeer` shows it at one node, and is expected to fail. Nobody has done it to a whole network.

**What was narrowed.** The room is now three eighths of the heap, if that is more than 1.5 GiB. So such a stall ends when the nodes are started with larger heaps (`aRestartWithALargerHeapMakesThatRoom`, at one node).

**The attempt.** For a third of 300 to fit, a pledge would have to be 22 KB, which is one event with its parents' names, and the liars' own chains would need a limit too. A throwaway build confirmed each witness as soon as it was strongly seen,
two rounds before the order does, and tried smaller pledges. It ran at 100 nodes, where such an event counts 7.8 KB: `./commons sim --scenario peak --nodes 100 --peak-seconds 4 --rate-factor 0.33 --member-factor 0.05`, once each.

| Pledge | Events | p50 / p99 | Rounds a second |
|---|---|---|---|
| 880 KB, as shipped | 113 | 475 / 618 ms | 6.25 |
| 50 KB | 6 | 475 / 618 ms | 6.25 |
| 10 KB | 1 | 9.8 / 18.4 s | 0.75 |

So the pledge that would fit stops an honest network, since every step then waits for two polls. Six events would do, but that is 200 KB at 300 seats, and by arithmetic raises the three liars only to seven.
It would also walk every parent of every event on the replica's thread, which the simulator does not charge for. It was not kept.

**For whoever goes on.** All of these together would, by arithmetic, fit a third of 300 into some 4 GB, and so need a heap of 10 GB: that early confirmation; one shared copy of each name below the floor, so that an event counts 3.4 KB;
a pledge of 60 KB; and a limit on a peer's own unconfirmed chain, for which step 3 of the argument must change. Keeping payloads on disk does not help: what honest nodes have built on is ordered in the end, in one block.
