# 382. Hoarded chains, and what each heuristic is worth

## The collapse of `hoard`

Once the simulator charged for processor time, `hoard` at 300 nodes made four rounds in 40 s, on the old replica and on the new. At 31 nodes it did not show.
Printing, for each stuck event, the path down to what was missing showed two causes that fed each other.

1. A liar's chain was found one event for each round trip, 20 deep.
2. When a round had lasted 400 ms, too few tips counted as fresh to make a supermajority, and then *every* suspect was pardoned. So one hiccup had honest nodes build on more hoarded chains.

| `hoard --nodes 300 --peak-seconds 8` | p50 / p99 ms |
|---|---|
| as it was, or with only the second mended | never recovers while they lie |
| **a chain is pulled 16 events at once, and no deep debtor is pardoned in vain** | 2,163 / 4,112 |
| the same, and what only suspects hold is asked for after a second | 3,015 / 6,259 |

Pulling a *forker's* chain at once lost: the sooner a fork bomb is in, the more harm it does. `a728135` has these options.

## Each heuristic, switched off

`b798d64` has a switch for each. Figures are the medians of three seeds of `sim --check` at 31 nodes, unless 300 is said: one seed, 12 s. They are from that commit or the few before it.

| Without | Scenario | With, and without | |
|---|---|---|---|
| sitting out when lagging | `slow-third`, healthy p99 | 1,286; 1,900 | kept |
| relays | `withhold`, p50 | 782; 1,662 | kept |
| holding back a tip that came from a suspect | `fork`, p50 | 688; 978 | kept |
| pulling in full after waiting for a forker's slot | `fork` | it did not end in time | kept |
| foreseeing mismatches across a fork | `fork`, healthy p99 | 1,359; 1,761 | deleted in the merge, and brought back |
| the penalty for building on a forker, and pushing to laggards last | `fork-bomb` without suspension, p50 | 995; 1,138 | the penalty is kept |
| not pushing to peers far behind, chunks yielding the link, and the hashes below the floor | `third-back`, seconds to sign | 18; 33 | kept as a group |
| pushing to laggards last | `slow-third` at 300, p99 | 3,047; 3,047 | deleted |
| the penalty for an event that the round overtook | `fork`, `liars`, `fork-bomb` | no worse | deleted |
| slowing with the processor | `peak` at 300, p99 | 1,245; 1,163 | kept for overload, which no scenario has yet |

Three more were tried as a group: cutting the link's estimate when the node's own events are ordered late, keeping the next epoch's early events, and guessing which branch
a compact event means. At 300 nodes, `peak` and `fork-bomb` were within 4% without them, so `c3f24eb` deleted them. That was a wrong guess: `liars` at 31 nodes then had
a healthy p99 of 2,572 instead of 1,638, and they came back. Which of the three it needs was not found out.
