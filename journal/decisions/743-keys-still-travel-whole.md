# 743: Keys still travel whole

**The problem.** `triple.json` (120,000 a second) should have a p99 under 2 s on 200 Mbit/s. Its actions alone are 128 Mbit/s, and their keys, versions and tags 27% of that. **The aim is missed, and nothing was built for it.**

    ./commons sim --workload workloads/triple.json --nodes 100 --time-factor 0.2 --client library

Simulated, one run each, with only 8 s at that rate. Nothing was given up. It has not been run at 300 nodes.

| | p50 / p99, ms | Round, ms | Median cores |
|---|---|---|---|
| `c71287b4`, with the simulator's older, lower costs | 1,343 / 2,425 | 148 | 2.5 |
| With [742](742-fewer-and-cheaper-checks.md), and `PAYLOAD_SHARE` 0.78 for 0.65 | 1,483 / 2,130 | 160 | 2.4 |
| **`25b68abb`**, with costs refitted and the new pacing | 1,647 / **3,129** | 186 | 2.8 |
| `PAYLOAD_SHARE` 0.78, on a slightly earlier commit | 2,359 / 3,375 | 205 | 2.7 |
| 0.78, with no checking thread humble | 1,860 / 3,293 | 200 | 2.7 |
| 0.65, on links of 274 Mbit/s | 934 / **1,212** | 127 | 2.9 |

Filling the link further gains nothing: an event's upload then takes nearly a round, and rounds and blocks grow.
The last row stands for 27% fewer bytes. It flatters a little, since headers and clients' answers would not shrink. So **naming keys is the lever**.

The simulator still takes all checking threads for humble, though one no longer is. At this rate that matters: nodes check 52% of the actions with all humble, and 36% with none.

The first spike of `spike.json` by itself (3 s at 120,000 between 3 s at 6,000) gave 1,319 / 1,909. That is over the whole run, so its worst second may be above 2 s.

## The options, by arithmetic

| | Saves | Against it |
|---|---|---|
| Events hash the short form, and name a key by account and serial | 27% | A node without its ledger can neither check nor vouch, and a proof of forgery needs the state |
| Only the link is short. The receiver fills in the key from its ledger, and the event's hash tells whether that was right | 27% | A wrong guess costs a pull. A member who changes keys in every block could cause one for every event and peer |
| The same, but the sender names a height, and shortens only keys that had long stood by then. Receivers remember replaced keys for a minute, and a peer that is behind gets whole events | 27% | The links' thread must read keys from the ledger, and the simulator's ledger has none |
| Without state: drop version and tag, and name a key that the same event has had | about 9% | Too little by itself |

The third keeps every verdict a function of the event's bytes, and is the one to build.
