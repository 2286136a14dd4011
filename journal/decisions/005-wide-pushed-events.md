# Wide, pushed events, ordered by any judge

**Problem.** The baseline (`091b27b`) gossips as the paper does. On real processes over the wide-area proxy its p99 was
1,016 ms at 4 nodes and 1,483 ms at 16, and it collapsed at 31 (docs/BENCHMARKS.md). A two-parent event spreads news
to one peer at a time, so a round takes about 2 log n events.

All figures below are simulated: `./commons sim --scenario peak --nodes 300 --peak-seconds 5` at `91f5b9d`, which has
every option, with the flags shown. One seed each, and a peak of 5 s rather than 30. Waits are p50 / p99 in ms.

| Option | Flags | Wait | Rounds/s |
|---|---|---|---|
| the paper's sync, two parents, all judges | `--pace paper --judges all` (2 s peak) | 16,479 / 17,583 | 0.5 |
| push, 16 other parents (†) | `--set maxOtherParents=16` | 5,243 / 11,839 | 1.0 |
| push, 100 other parents | `--set maxOtherParents=100` | 1,595 / 1,965 | 1.8 |
| push, every new tip, all judges (†) | `--judges all` | 921 / 1,212 | 4.8 |
| **push, every new tip, any judge** (†) | | **731 / 1,020** | 4.8 |

(†) measured at `eb6e432` with `--pace wide`, before vouching and before the wait for stragglers.

The rows with few parents are somewhat unfair: they pick the tips that were named longest ago, not the most useful
ones, and past 2 s the clients' retries add load. The sync row also had its parcels bouncing (journal 008). None of
that could close the gap, so neither was pursued. Sync was removed in `23606ed`. `maxOtherParents` remains only because
the simulator's random seeds use it to split votes.

**The safety net is a status, not a sync.** Ten times a second a node tells one peer its tips, and the peer pulls what
it lacks through the same `Repair` that fetches missing parents. A sync would have sent events that were merely in flight.

**Compact parents.** A parent's slot takes half a byte, and one fingerprint covers all their hashes: about 180 bytes
for 300 parents. The first draft signed only one hash over slots and hashes together. Then a relay could attach false
slots to a true header, and the receiver would wait for ever for parents that do not exist. So the signed hash is made
in two steps, and a signature vouches for the slots before any parent is known.

## The pace

| Events | Wait | Events/s | Bytes in per action byte |
|---|---|---|---|
| every 80 ms | 741 / 1,146 | 3,721 | 1.37 |
| **every 107 ms** | **731 / 1,020** | 2,813 | 1.30 |
| at once when they take a step, 70 to 107 ms apart | 816 / 1,343 | 3,425 | 1.34 |
| the same, 40 to 130 ms | 848 / 1,444 | 3,344 | 1.34 |
| the same, 80 to 160 ms | 793 / 1,042 | 3,220 | 1.34 |

(At `eb6e432`, `--set eventMillis=.. --set eagerMillis=..`.)

**Wrong guess: faster events give faster receipts.** They did not, and 100 nodes at 69 ms (759 / 1,165) were slower
than 300 at 107. Counting elections showed why: a third of them took an extra round. When rounds are shorter than about
210 ms, the farthest sites' witnesses reach only some of the next round's witnesses, and the vote splits. Holding a
witness back up to 80 ms for those stragglers cut late elections from 33% to 2%, and the wait to 680 / 877.

**Second wrong guess: so waiting always helps.** At 300 nodes some witness is always behind a lost packet, so the wait
was always served in full: 845 / 1,199 with it, 703 / 984 without. It now applies only where two events take less than
210 ms.

**Eager steps came back for one case.** With 99 nodes down every step waits for the slowest of 201, and so for its
whole interval. Taking steps at once raised rounds from about 1.6 to 2.25 a second. Switching on "the last round was
slow" was a mistake, because eager rounds are slower in a healthy network and so kept themselves on (832 / 1,130). The
switch is now "hardly a creator to spare".

**A lagging node sits out.** With 99 nodes 400 ms late, their witnesses came just about one round late and split half
of all elections: p99 at healthy nodes was 5,455 ms. Having the others shun slow creators would need them to agree on
who is slow. But a slow node knows by itself, since none of its round trips is short. It stops making events and hands
its actions on, unless the round is stuck without it. That gave 2,173 ms (`--scenario slow-third`, full length).
