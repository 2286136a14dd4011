# 332. Forwarding on credit that events earn

**The problem.** A node handed a peer as much as it liked until the peer declined, and noticed a swallowed batch only after three rounds. Declines needed a token bucket, a penalty weight and a timer to keep them from filling the link.

**Options.** A forwardee could grant credit in messages. That costs a message for each pair, a liar can grant any amount, and a grant to one of 299 senders is stale when it is used. It was not built.
Instead a forwardee's events are its credit: one batch at first, and more as it delivers ("Forward on credit…", 30b0efb). A forwardee can still decline, when several senders have filled it at once.

Simulated, 31 nodes, one seed each, before the common beat: `./commons sim --scenario NAME --nodes 31 --peak-seconds 10 --rate-factor 0.25 --set uplinkBytesPerSecond=6250000`. The thin link that nodes are told of makes them forward as at full load.

| Before → after | p99, ms | p99 through healthy nodes | Batches declined | Sent again |
|---|---|---|---|---|
| `withhold` | 3,162 → 3,047 | 1,662 → 1,589 | 4,258 → 137 | 2,457 → 771 |
| `liars` | 2,801 → 2,768 | 2,047 → 1,810 | 739 → 543 | 5,957 → 1,189 |
| `third-down` | 3,194 → 3,178 | 2,129 → 2,113 | 4 → 0 | 0 → 18 |
| `slow-third` | 2,965 → 3,080 | 1,589 → 1,245 | 4,340 → 1,103 | 134 → 366 |
| `crashes`, without `--set` | 4,882 → 4,980 | 4,915 → 4,980 | 7,049 → 1,186 | 24 → 3,885 |
| `weak-uplink`, without `--set` | 4,079 → 4,390 | 2,129 → 2,506 | 1,604 → 329 | 1 → 796 |

The rows were taken at different steps of the work. The waits move by no more than they do from seed to seed, and the last two rows are losses: quick blame is also false blame when rounds crawl, and it cost 4% more copies in `crashes`.

**What went wrong.**
- "Others' events are coming" was no evidence. In a long round events carry no payload, so it is now "most others have carried".
- A node that had just turned slow blamed everyone, since its round trips were old, and lost all its credit. It now waits a second while it lags.
- An event's payload was chosen by the view from the tick before, which could be of the last epoch. Two of 600 random seeds halted a node on it.
- Waiting eight rounds instead of two before an action counts as lost saved up to 6% of copies under a fork bomb, and no time (three seeds).

**A node that lags** now takes actions and forwards them, without acknowledging. It does not relay a peer's receipts or reads, which would need a tunnel through the peers' links. So a client that never hedges still waits for its retry, but then finds the receipt ready.
