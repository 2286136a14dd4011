# What an overload spends, and rounds that give way to it

**The problem.** Four nodes of four cores carried 62,000 actions a second while `overload.json` offered 120,000, and 80,000 to 90,000 once the offer fell. Something seemed
to be wasted or idle. And four cold nodes of one core fell behind at 7,000 a second, half of what they carry later.

## Four cores: nothing idles

Real, at `f8ac6280`, on a quiet machine of 32 cores, one run of each variant. The threads were read from `/proc` at the edges of each span. Rates are in thousands a second.

| Variant | Goodput at 120,000 | In the next 6 s | Cores of the busiest node | p99 of the run, s |
|---|---|---|---|---|
| As it was, twice | 63; 62 | 92; 82 | 3.8 | 9.8; 10.9 |
| An uplink of 2,000 Mbit/s | 62 | 89 | as before | 10.4 |
| The gateways' windows four times as large, and the intake's six times | 53 | 71 | 3.8 | 12.8 |
| Rounds of 75 ms | 60 | 84 | 3.75 | 10.9 |
| Those three together | 62 | 97 | 3.8 | 9.4 |
| 40 s more of the peak first, for the compilers. The host stole time | 47 | 71 | 3.6 | 14.5 |
| **No reads** | 75 | 88 | 3.8 | 8.2 |

All four nodes are full in every variant, and no single thread is. At 120,000, one node's cores go to the intake (0.60), other nodes' signatures (0.57), the applier (0.55), I/O (0.50),
the replica (0.33), the common pool (0.27), readers (0.22), the compiler (0.17), the disk (0.17) and links (0.13).

- **The gap between the spike and the drain is mostly the reads.** They come at 120,000 a second too, are all answered, and take half a core of each node.
- **Larger windows lose.** The queue moves into the mempool, and 1.4 million retries follow.
- **A p99 of 10 s is a third more than one queue would give.** By calculation, 580,000 actions at 85,000 a second take 6.8 s. But nodes serve gateways equally, so the busiest
  gateway's line lasts until the whole backlog has gone, while the smallest hardly has one. A node could even that out only by believing what a client says of its line.
- So the aim of 3.5 s needs about 95,000 a second with the reads, or a third less processor time for everything.

**Reads still go first.** If they kept pace with actions, the work would be the same and only come later, so the last action would wait as long. If they waited for the whole
drain, the p99 would be that of the last row at best, and a balance would take up to 18 s instead of 0.1. A member reads before paying, so that gains nobody anything.

## One core: empty rounds

A node of one core that was behind had an empty mempool, and ordered 33 rounds a second within 110 ms. The replica, links and log took a third of the core, and
the compiler a quarter. They have [priority](v4-thread-priorities.md), so the I/O thread ran for 5% of the time and waited for 80%. The backlog stood where `Tempo` could not see it.

Real, on a crowded machine whose speed drifted by a factor of two. So one network stayed overloaded for 75 s, and the variants took turns, for 5 s each. The generator signed ahead, and checked no receipt.

| Goodput, thousands a second | First turn | Second | Third |
|---|---|---|---|
| Rounds of 25 ms | 10.1 | 11.0 | 23.2 |
| **Of 100 ms** | 16.7 | 13.8, with the generator starved | 28.6 |
| Of 50 ms | 14.9 | 9.1, likewise | 21.8 |
| 25 ms, and the client API's threads at the ledger's priority | 13.0 | 12.2 | 21.4 |
| 100 ms, and that priority | 17.1 | 19.5 | 27.9 |

Priority only moves the queue to the ledger, and would let a flood take more. It was not built.

**The choice** is `IntakeWait`. While most of a node's actions wait longer than a usual round to be checked, it wishes for rounds of twice that wait, up to 100 ms.
[Going by the processor's use](v4-thread-priorities.md) had slowed the ordinary peak, where nothing waits. This does not, and rounds are short again within a second.
Among 300 nodes they last 80 ms or more anyway. The simulator has no such wait, so none of its figures change.

**What it costs.** An action in an overload is ordered 230 ms later, which on four cores buys nothing. A client that brings most of the actions of most nodes, and makes them wait,
can do that to an idle network. Under the last attack of `abuse.json`, on one core each, the members' p99 was 1.5 s, where [an earlier run](v4-the-client-api.md#abuse-and-a-spike) had 1.2.

**Wrong guesses.** That the windows, the uplink or the compiler held four cores back. That longer rounds would help there: the replica's thread only falls from 0.33 to 0.28, since most of its work is for each action.
Two local runs in turn first said that rounds of 100 ms *lose* a fifth, which was the machine's drift.

## A TypeScript gateway

A third of its time went to certificates, and another part to collecting their garbage. A busy client on Node now hands each certificate to one worker thread, which runs the same library.
The verdict is kept under the very keys, message and signature, and `checkHeader` makes all its other checks as before. Where there is no thread, as in a browser or a bundle, it checks by itself.

| Option | Verdict |
|---|---|
| Pairings in WebAssembly, by `mcl-wasm` | Not built. It would save the processor time too, but has no call that verifies such a signature, so the equation would be ours. `bls-wasm` has one, and no release since 2022 |
| No read of the account while a member has an action open | Not built. It widens the race with another device, and helps only members who are always busy |
| The thread only for exchanges that are shared | The controls go singly, and left a quarter of the certificates behind |

**The benchmark had been wrong.** It ran the library from its sources, through a loader that names every closure as it is made. The installed library carried 2,100 a second where that carried 1,460, both with the thread.
It now loads the installed one. With 1,000 members and 2,000 calls open, real, before and after: 1,475 and 1,323, then 1,336 and 1,904 on two cores of a crowded machine, and 1,671 and 2,773 on five that the nodes shared.

## The other aims

Real, on five cores of a crowded machine. A generator on one core cannot verify what four nodes answer, so for the runs of four nodes it was changed to sign ahead and to skip
certificates and receipts' paths. The final check of the order still ran. No quiet machine was free, so **the capacity of one core, and the aims that rest on it, were not measured.**

| Run, with the library unless it says otherwise | Result |
|---|---|
| 15 s at 2,000 a second from cold, 30 s at 7,000, then 10 s at 24,000, before `IntakeWait` | A p99 of 8.6 and 7.1 s in the first two phases, and a goodput of 15,200 |
| The same with it, and a spike of 30,000 | 1.3 and 0.6 s, and 16,000. The next 5 s carried 28,000. Its first form, beside a starved generator, had 2.2, 0.6 and 10,600 |
| The fixed client, with a spike of 36,000 | It says nothing: the generator was 11 s late, and gave up 63,000 actions unsent |
| `payroll.json` with 300,000 members, at 2,000 a second | The others' p99 was 578 ms, against 311 before the payroll. Their p99.9 of 5.3 s was [a bug](../bugs/bug-v4-a-busy-member-behind-a-payroll.md) |
| That, three times after the fix | 1.3, 8.5 and 32 s, with the generator 1.6, 14 and 39 s late, since other work had its cores. The last left 2,607 unpaid. So only tests show the fix |
| `abuse.json`, at 0.15 of its rates and 0.3 of its times | 1.2 s while cold, and then 0.8, 0.8, 0.9, 0.3, 0.4, 0.9 and 1.5 under the seven attacks. Nothing was given up |
| `phone-freeze.json` at 0.12 of its rate, with the fixed client, and one real node of 100 on one core | A p99 of 2.9 s throughout, which is the first retry. The core was full, and the I/O thread waited for it 60 to 85% of the time. 15,000 requests ended with an unknown outcome, for a cause that was not found |
| That at 0.08, with the library | 0.6 s, and at most 1.5 s around the freeze. But only one request in a hundred then goes to the real node |

The tests of k-42, k-53 and k-63 are no longer expected to fail.
