# 490. The replica is not shorter than it was

**The problem.** The replica was to have fewer lines than the 7,799 of `node.core` at `b8db2d5`. [380](380-one-mechanism-for-each-concern.md) left it at 8,698, and it
has since gained voting first, repair by near peers, the beat and the release window. The aim here was to shorten it with no change of behaviour.

**What was done.** `80be7636` put each message's encoding beside its decoding (`MessageCodec`), folded `UndecidedEvents` into `Slowdown`, and deleted what nothing called: 71 lines.
"Send to peers through Peers" took the send queue out of eight constructors, and moved `Restorer` and `GraphSnapshot`, which the state machine does not need, to the node: 176 lines.
Of those 247, 131 were moved and not deleted, and the 7,799 included them.

After each step these gave the same reports as before it, but for the wall time:

```
./commons sim --first-seed 1 --seeds 60 --json FILE
./commons sim --scenario liars --nodes 31 --peak-seconds 10 --rate-factor 0.25 --json FILE
```

**The aim was missed by 1,581 lines.**

| Lines | `b8db2d5` | now | What is new there |
|---|---|---|---|
| the graph, making events, vouching, fetching | 3,207 | 3,735 | the beat, inventories, the slowdown, draws, the one fetcher |
| peers, and what a replica is given | 920 | 1,420 | the fair queue, the send queue, the table of offences, the admission policy |
| `Replica` and what is beside it | 426 | 694 | `Tuning`, with a reason for each number; `Effects` moved here |
| the mempool | 923 | 1,162 | the backlog and its window |
| messages | 808 | 867 | |
| certifying | 457 | 510 | rounds that wait for the ledger |
| catching up | 1,058 | 992 | voting first; its retries went to the fetcher |
| **all** | **7,799** | **9,380** | |
| without imports, package lines, comments and blanks | 5,319 | 6,132 | |
| imports | 573 | 906 | |

380 counted the same old code as 5,317.

**Not built.** The savings here are estimates.

- A bag of dependencies, as `Context` was. About 110 more parameters are now stored in fields than then, at up to four lines each. It would hide who uses what, and still leave over 1,000.
- Making `Relays`, `ServeQuota`, `Pushes`, `EpochChain` and `ForwardedActions` inner classes of their users: 20 to 40 lines each, for files of 400 or more that do two jobs.
- Deleting mechanisms. Only that could close the gap, and it changes behaviour, so each needs its runs at 300 nodes, as in [382](382-hoarded-chains-and-what-a-heuristic-is-worth.md).

**Wrong guess:** that much was dead. A search of the compiled classes for members that no product code refers to found two small methods.
