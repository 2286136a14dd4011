# 830: What real liars cost

**The problem.** `liars.json` had 983 / 2,933 ms on 300 real nodes ([780](780-three-hundred-real-nodes-again.md)), and 1,819 in the simulator. The clients' records were lost, but the nodes' logs and metrics were not.

| Real, honest nodes, by 5 s | Event to certificate, mean, ms | Receipts a second | Checks a second | Mbit/s out |
|---|---|---|---|---|
| Withholders alone | 627 to 784 | 43,000 to 59,000 | 16,000 to 24,000 | 59 |
| Forgers, and the first change of epoch | 1,021, 1,036 | up to 137,000 | up to 34,000 | 68 |
| The forks begin | 1,221 | 114,000 | 31,000 | 81 |
| The bomb | up to 1,487 | 141,000 | 22,000 | 87 |
| The second change of epoch | 939, 1,091 | up to 157,000 | up to 33,000 | 88 |
| After it | 614 to 788 | 52,000 to 87,000 | 18,000 | 62 |

So the tail was four bursts, which the clients' hedges made worse. Three things had misled us.

- **The one share whose log survived was 72% the members of node 0,** which was a bomb's front.
- **The real forgers had halted themselves** at their first forgery, since a node trusts its own events. They were a crash of 24 nodes. `LyingNode` now checks its own.
- Nodes without seats called everybody again every second. With 68 of them, handshakes took 0.14 core of each honest node.

**Wrong guesses.** History was not coded again: its thread took nothing. The compilers took 0.44 core at the first change, but 0.11 at the second, which was as slow. The simulator lacked no large cost of a change of epoch, so none was added: with `--hosts busy` it shows one much as it was.

## What was changed

Simulated, with the library's client, one seed each, and the same seed before and after. In so short a peak the p99 is that of the lie's beginning.

| Each on top of those above | Run | Before | After |
|---|---|---|---|
| **Creators carry again what an epoch's end made void** (`Leftovers`), and duties to check outlive the epoch. Entry nodes had sent everything again, repeats included | 24 forgers of 300, busy hosts: the p99 of the two worst seconds | 2,310, 2,056 | 2,114, 1,769 |
| | batches declined; signatures checked | 7,248; 58 million | 2,172; 48 million |
| **A proved forker is sent no events,** and follows the blocks. Each real one had pulled 100 Mbit/s | `fork`, 300 nodes, 6 s: p50 / p99 | 1,655 / 2,916 | 1,106 / 2,114 |
| **No more suspects are built on than a supermajority needs.** One honest suspect had let in every hoarder with no greater debt | `hoard`, 300 nodes, 5 s | 2,056 / 3,129 | 999 / 1,548 |
| **A node vouches only for what it has built on.** One event that its peers lacked voided the whole vouch, so everybody checked everything | `hoard`, 100 nodes, 30% of the rate, 4 s | 672 / 1,483 | 668 / 1,245 |

**A worse run.** 24 withholders, 24 forkers and a bomb among 276 seats, without suspension, had 770 / 1,786 with the first change alone. With all four, and the timing of tickets besides, it had 836 / 1,982.
One election at the bomb's start took its draws. Whether that is chance was not found out.

**On 300 real nodes,** at `b07b5aaa` with many other changes, one run: **737 / 2,081 over all 16 shares,** and none of 5.1 million given up. Its final check was cut short.
The worst second had a p99 of 4,194, at the first change. Each node now logs what a change cost. At the peak the first receipts came after 1.0 to 1.2 s, and 54,000 to 66,000 had come after 1.6 to 1.8.

## What was not built

| | |
|---|---|
| An end that is announced, so that nothing is void | The graph still drains and fills again. That is the whole second |
| Two epochs side by side | It alone would close the gap. But an epoch's identity is its predecessor's last block, on which rescues and the guard rest |
| Suspending only in a lull | Until then 99 liars leave no seat to spare |
| Shunning a creator whom few others name | An honest node that was once shunned would stay so |
| Checking only the ticket that wins ([732](732-what-the-replicas-thread-spends.md)) | Tickets are 19% of the replica's thread in the real stacks, and fingerprints 12%. It would save about 0.04 core, and changes which events are valid |

## What is left

- **`withhold` misses its aim:** 1,319 / 2,556 at 300 nodes and the full rate, for 5 s, before the last two changes. Relays take a second to set up, and a third of the members first wait for their own patience.
- **`hoard-for-each` without payload, at 2% of the rate, had 8,847,** where [731](731-where-forks-and-hoards-lose-their-time.md) had 5,079. Each node took 20,800 forks, not 13,000, and one round lasted 6.4 s.
  The same seed at `836434b9` ran out of a 10 GB heap, so it is not known whether that is the seed or the code. At 130 nodes it is 2,966: half a second of fetching, and a second of polls.
- When a twelfth of the vouchers fall silent at once, every node goes on duty for all creators, for some ten rounds.

## The pulls that a peer has earned

A liar could push its event just after an honest peer had supplied it, and so take back what that peer had earned ([706](706-a-review-of-the-node.md)). That now happens only while half of all creators have been overtaken within 2 s, which liars are too few to feign.
