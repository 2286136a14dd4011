# A window at the gateway

## The problem

Each request failed over by its own clock. In an overload or a stall every request is late, so each was copied up to seven times, and the copies
took the processor from the backlog. A treasury's thousands of transfers stood in front of every member. The TypeScript library made one
HTTP exchange, and often checked one certificate, for each request: 106 actions a second.

## The design

`SendWindow`, and its twin in TypeScript. `bench` and `sim` run the Java one.

| Part | What it does |
|---|---|
| `Credits` | 384 unacknowledged requests at a node, plus 8 for each millisecond of its round trip. The excess goes to up to seven spare nodes, then waits. A refusal keeps its credit for 250 ms. |
| `FaultEvidence` | A late request is copied once its node is silent while another works, or once much later requests have been answered. |
| Scouts | Four late requests at a time still go by the clock. A device never has more, so it behaves as before, with the same code. |
| Controls | Ten actions a second go to other nodes first. Without them, evidence against a node that says `Taken` and does nothing takes one more whole wait. |
| `WaitingRoom` | Turns between accounts, and a limit on bulk senders that follows the receipts' delay. |

## Options

| Option | Verdict |
|---|---|
| A plain round of accounts | Not built, by arithmetic. After 10 s at three times the capacity, the busiest accounts would wait for the whole drain, about 60 s instead of 20. Every other turn goes to the oldest instead. |
| `Taken` as the only limit | Not built. It bounds the queue before the signature check, but a saturated network's blocks are slow for all. |
| Bulk from 64 *open* actions | Built first (23cd3f1a). Three hundred treasuries sent 19,000 transfers before it applied: others' p99 was 1,483 ms, against 561 before the payroll. From four *under way*: 680 ms against 815. The payroll took 26 s instead of 20. |
| One line for all bulk senders | By calculation, `payroll.json`'s three busiest members, 2% of the others' actions, send more than a treasury's share. So those with under 64 open have a line of their own. |
| A node is at fault once another has done a whole action since its last receipt | A liar's last honest receipts put that off: 1,420 ms in the model of `docs/window.txt`, against 1,123 by "300 ms without a receipt". |
| Controls to one node, and copies to the favourite | With two liars, 2,806 and then 3,048 ms. With three nodes in turn, and copies to the last that answered, 1,497. |
| Only unacknowledged requests leave a silent node | What a paused node had taken waited out the stall, and then a whole wait more. Now they leave too. |

**Wrong guesses.** An answer was first evidence at once. When a stall ends one node's receipts come a moment before the others', and the model made
517 needless copies; with a grace of 100 to 300 ms it makes 28. A gateway stayed with a slowed node, since every receipt cleared its record
(`slow-third`: 1,524 ms against 1,442 before), until `Credits` compared the nodes' waits (1,368). And a node that acknowledges in bursts was taken for dead between two.

`FirstCopy` stays, inside `Failover`: nodes still defer repeats, so an action must not be left with nothing else. The stall timers stay for devices and scouts.

## Figures

The machine was shared, with a load of 85 to 150 on 32 cores. Each real figure is one run, so believe only large differences.

Simulated, with `--client library --nodes 31 --rate-factor 0.25`, three seeds, and a peak of 10 s:

| | p99 before, ms | With the window | Retries before | With the window |
|---|---|---|---|---|
| `third-down` | 922 | 795 | 261,000 | 18,000 |
| `liars` | 1,442 | 1,384 | 128,000 | 16,000 |
| `slow-third` | 1,442 | 1,368 | 147,000 | 12,000 |
| `hoard-for-each` | 2,310 | 2,163 | 402,000 | 40,000 |
| `timing` | 1,044 | 1,081 | 39,000 | 14,000 |
| `crashes.json`, `--time-factor 0.3` | 4,882 | 4,489 | 1,179,000 | 84,000 |
| `third-down`, 300 nodes, `--rate-factor 0.5`, 5 s, one seed | 1,139 | 1,081 | 136,000 | 25,000 |

One seed of `crashes.json` says little: its p99 was 2,327 before, and 1,311 to 3,310 with versions of the window, as the stall after the kill varied.

Real, four nodes of one core with a capacity of about 14,000 a second, and 100,000 members. The generator's thread was without rest in both runs.

| 5 s at 30,000 a second, then 7,000 | Before | With the window |
|---|---|---|
| Goodput in those 5 s | 8,900 | 12,000 |
| Retries, of actions and reads | 1,403,000 | 71,000 |
| Reads' p99 in those 5 s | 23.6 s | 3.8 s |
| From its end until the p99 is under 2 s | 18 s | 9 s |

After a pause of 5 s at 9,000 a second, the p99 was under 2 s again in 7 s.

## TypeScript

`npx tsx test/gateway.benchmark.ts MEMBERS OPEN SECONDS` in `web/`, real, on the same crowded machine:

| | Members | Actions a second | Processor time for each |
|---|---|---|---|
| Before | 200 | 46 | 12.0 ms |
| Shared exchanges | 200 | 848 | 1.5 ms |
| And cheaper decoding, and one beat for all nodes | 200 | 724 to 982 | 1.1 to 1.3 ms |
| And one read of the account for a member's overlapping calls | 10 | 1,800 | 0.5 ms |

Half of the time is certificates: about ten a second, at 25 to 60 ms each in JavaScript, however many actions there are. One beat was meant to
halve their number, and its gain is within the noise. Keeping the pairing's tables for a set of signers would save a third of that by the profile, but means
writing the verification's equation here. A gateway whose members each act once also reads and proves each account, which Java does once for a `Member`.

A later profile, of 200 members with 1,000 calls open, gave 41% to certificates and 22% to the collector, at 1.3 ms for each action. The machine had nearly four times as many
busy threads as cores, so its 394 a second say little. A rate of 2,000 needs 0.5 ms, and has not been shown.

## Java

The plain call, from four accounts with 2,000 open, real: 8,400 a second at 43 µs each, against 11,400 at 34 before. The new library ran first, on colder
nodes, and all four accounts are bulk senders, which it holds back. With the first node paused, the longest wait was 595 ms, against 539.
