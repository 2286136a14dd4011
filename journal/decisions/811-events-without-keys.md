# 811: Events without their keys

**The problem.** `triple.json` had a p99 of 3.1 s against an aim of 2, and keys, versions and tags were 27% of its bytes ([743](743-keys-still-travel-whole.md)).

**The design** is that entry's third option. A pushed event names a span of certified blocks, at most 64, and leaves out each key that was its account's first throughout the span. A peer that knows the state at any block of
the span gets the same bytes back, since every ledger remembers replaced keys for 2,048 blocks. Hashes, signatures, the log and all verdicts see only the whole bytes.

| Who | Could try | And gets |
|---|---|---|
| A member | Changing keys in every block | Their own actions travel whole. Peers forget early only beyond 65,536 changes, and all of those would have to fall between a sender's newest block and a receiver's |
| A lying sender | A false span or account | The event is dropped or badly signed, like one that it never sent. Each lookup costs it 64 bytes |
| A lying receiver | A false height | Its own copy is whole, or useless |

A peer more than 48 blocks behind gets whole events, since it may take a snapshot and know no keys meanwhile. So does whoever pulls. Thus a dropped event costs one pull, and never another.
In 60 seeds with faults 8 events were dropped, and 23,297 restored. The simulator fails a run in which one comes out different.

The links' thread reads the cells without the readers' lock, behind which a humble thread could hold it up. Only a block that changes or moves a key does anything for that.

## What it gains

    ./commons sim --workload workloads/triple.json --nodes 100 --time-factor 0.2 --client library

Simulated, one run each, at neighbouring commits. Nothing was given up.

| | p50 / p99, ms | Events received, Mbit/s |
|---|---|---|
| In 743 | 1,647 / 3,129 | |
| Without keys | 1,720 / 3,080 | 136 |
| With keys, and no repairs on a link that is 40% full | 1,671 / 2,671 | 121 |
| **Both** | **946 / 1,196** | 96 |
| Both, at 300 nodes | 999 / 1,352 | 100 |

**By itself it gained nothing,** which we had not expected. Neighbours sent each other events that were only queued, and those copies took the room that the keys had left. The scenario `full-links` fails without the rule against that.
At 300 nodes the median one takes 3.3 simulated cores, so on real machines the processor may be the next limit.

## What it costs

Putting a key back takes 0.21 µs, real, among 2 million accounts: under 0.01 core at the peak. The plain peak, simulated at 100 nodes under three seeds:

| | p50 / p99, ms | Mbit/s received | Cores |
|---|---|---|---|
| With keys | 473 / 627 | 54.9 | 1.17 |
| Without | 465 / 618 | 42.0 | 1.18 |

The simulator charges nothing for a byte, so it shows none of the saving in TLS and the kernel. A node that is slowed to 50 Mbit/s was not measured.

**Every member of a workload signs with their first key.** An action from a second device travels whole, so a real federation will save less.
