# Trying countersigning, panels and joining first

Their arguments were read against the code, and then they were tried with faults. **No receipt was lost, and no answer was wrong.** Two faults cost time, and are mended:
[a stall that waited for ledgers](../bugs/bug-v4-a-stall-waited-for-ledgers.md), and [a countersigner that stayed halted](../bugs/bug-v4-a-countersigner-stayed-halted.md).

## On seven real nodes

A slow disk would not do, since a ledger goes on in memory. So `mishaps.c` can now hold the thread that executes blocks. Both trials read the nodes' counters, and fail unless the path has run.

| `outside.js run --nodes 7` | What happened | The record |
|---|---|---|
| `--seed 8 --rate 100 --trial countersigners,catching-up` | With three ledgers held: those nodes lost power; all did; all did, and two executors lost their disks; all four executors lost theirs, and the three countersigners' rescued the network. | 26,670 actions, 58,865 receipts and 25,560 reads. It first failed by the stall, and after the mend kept every promise. |
| `--seed 16 --rate 40 --seconds 5 --trial mixed-releases`, founded by 876a4b42 | With three old nodes and four new, ledgers were held and two nodes paused: no majority was shown, and no panel elected. After the vote and a loss of power everywhere, the counters summed to 713 countersignatures and 5,443 panels. | 39,671 actions, 60,654 receipts and 23,481 reads. Every promise was kept. |

The restarted laggards linked to their peers two seconds before their states had been read.

## Simulated, after the mends

| | Runs that passed | How often the rare paths ran |
|---|---|---|
| Random seeds: 60 from 7,310,000, and 250 each from 7,320,000 and 7,330,000 | 560 | 195 countersigned, 160 had forks, 282 changed the roster |
| Disasters, patched to found five or seven nodes in version 4: 4 from 7,310,000 and 8 from 7,320,000 | 12 | 9,667 countersignatures, 99 seen above a gap, and 23 rescues |
| `HostileNetworkTest`, with 7,300,000 added to its seeds | 1,160 | 13,274 panels, 2,866 with a fork and 1,417 after a jump; none under version 3 |

`EveryElectionTest` and `.ci/full-size` passed too.

## Suspected, and sound

- **A note from a history that a rescue gave up** names only its epoch's number. But a foreign log's notes are dropped with its events.
- **Trimming** goes by the durable ledger, never by the graph's floor, and a note keeps its segment.
- **A panel after a jump** needs the election of the cut's own round, which is where the silent elections begin.
- **The judge's clock** is no longer later than all that its round orders. Only version 3's rules read it.
- **A saved head** is also the claimed height, which the design had forbidden. It is a certified block whose body is synced on that disk, so the claim is true even if the state proves unsound.

## Not tried

A change of roster or a liar while real nodes countersign, a lying planner with only countersigners left, and a state that takes many seconds to load. The seeds are a hundredth of the 50,000 that a release needs.
