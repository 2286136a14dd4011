# 212. Clients crowded out the node that would relieve them

**The problem.** At the full peak a returning node of four took 54 to 66 s to serve, where at 70% of it 28 s had done. Pieces and blocks came at
7 MB/s, on a link of 25, while the blocks grew by 5.

**The cause.** A peer gives what gossip and its clients leave of 80% of its link, and at least a tenth. It reckons 800 bytes for each client
that it answers. Each of the three answered 20,000 a second, two thirds of its link by that reckoning, so each gave its tenth: 7.5 MB/s in all.

| Option | |
|---|---|
| Raise the tenth | Not built. It would also be taken from gossip, at any size of network. |
| Do not count clients | Not built. On real machines they do share the link. |
| **Count them for at most 30%** | That is 9,400 answers a second at 200 Mbit/s, which no node of 300 has. |

One short copy of `outage.json` each (phases of 20, 160 and 10 s, the kill at 20 for 70; `--nodes 4 --wan --state-gb 0.5`, 19 cores):

| | The snapshot took | Served after |
|---|---|---|
| before | 16 s | 65.5 s |
| after (`b125017`) | 8 s | 35.6 s |

The second also had `8c1013e`, which changes when a returning node pulls events, but not how it fetches a snapshot.

**What this does not show.** `--wan` caps only the traffic between nodes. If 20,000 clients a second really share a link of 200 Mbit/s, the peers now ask more of it than it has,
until their own events come late and they cut back. That was not run.
