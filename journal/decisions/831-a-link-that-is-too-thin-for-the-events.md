# 831: A link that is too thin for the events

**The problem.** In every run of `crashes.json` on 300 real nodes, the 60 slowed ones were lost long after their links were restored. At `b07b5aaa` they voted again after 43 s.

| Real, the mean slowed node that no earlier fault had hit | While slowed to 50 Mbit/s | The 15 s after |
|---|---|---|
| Its downlink | full | full, at 200 |
| Events admitted, against a healthy node's | a twentieth, once the first seconds had passed | nearly none, at first |
| Blocks received | **none** | 47 to 68 Mbit/s of answers, for 9 to 56 of blocks |
| Pulls a second | 160 to 290 | 900 to 1,400 |
| Peers, of 299 | falling to 137 | 217 to 232 |

Peers pushed until a node was 128 blocks behind, which took a minute. A full link drops packets, so each connection stalled by itself, and hardly an event had all its parents. Sessions ended for silence, and left holes to be pulled.
A fifth of every healthy node's pushes was wasted so. The simulator never showed it, since its links only queue, and all comes late but whole.

The 5,600 positions a second of that phase had another cause: some 50 restarted nodes were still behind, so hardly 201 ledgers could sign.

| Option | |
|---|---|
| Ration pulls further ([733](733-pulls-in-vain.md)) | The pushes alone fill the link |
| The sender drops what has waited | The link stays full, of events with more holes |
| The sender stops sooner, by the peer's height | A node whose ledger alone lags must go on voting ([730](730-bounded-work-for-a-node-that-is-behind.md)) |
| **The receiver says so** (`Subscription`) | Only it knows both that its link lags and that its graph is left behind. It listens again when echoes are prompt, or when no block has been certified for 2 s |

`OverflowingDownlinkTest` puts a link that drops, with TCP's doubling timeouts, before one of 13 simulated nodes for 16 s. One seed:

| | Before | After |
|---|---|---|
| Blocks behind as the link heals | 170 | 10 |
| Votes again | not within 6 s | within 3 s |

Where the link only queues, as with 8 of 40 nodes on 15 Mbit/s, it never sets in, and the run is the same to the last count.

**Left.** On a link that has hardly room for the blocks, the node still fell behind, though it came back sooner. By reading, the `Downloader` paces itself by the configured link. It now charges for asking again, whose gain was not measured by itself.
