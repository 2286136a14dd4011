# 331. Overload: a deep, fair queue behind a window

**The problem.** A node refused actions once they had queued for a second, so under overload who got in was a lottery among retries. At three times the peak some waited 80 s where one
queue would have kept them 25, and actions were carried twice. A fair queue helps only if the backlog stands in it, and not in the graph.

All figures are simulated, one seed, and scaled down: `./commons sim --workload workloads/overload.json --nodes 4 --rate-factor 0.1 --member-factor 0.1 --time-factor 0.5 --apply-micros 190`.
That offers 12,000 a second for 10 s to about 4,300. We read that capacity off the time at which the backlog ends; one first-come queue would then have a longest wait of 18 s.

| What lets actions out | Commit | p50 / p99 / longest, s | Carried per action | Retries |
|---|---|---|---|---|
| a rate, steered by the ledger's lag | 16b0042 | 7.9 / 34 / 38 | 1.08 | 1.05 million |
| the same, with a floor, and no limit when calm | "Forward on credit…", 30b0efb | 12.8 / 34 / 39 | 1.10 | 1.54 |
| a window | "Let the backlog out through a window…", 5b6cea3 | 3.7 / 33 / 40 | 1.01 | 0.77 |
| one lag for all nodes, and half by age | "Give half of what leaves…", 9d43358 | 5.7 / 27 / 39 | 1.01 | 0.78 |
| no refusals to slow bulk senders | "Refuse no first copy…", 2ae968a | 5.6 / 27 / 32 | 1.01 | 0.78 |
| the same, on the common beat | da375a3 | 5.6 / 27 / 28 | 1.01 | 0.78 |

**A rate swings.** The lag shows half a second after the actions leave, and by then a deep backlog has poured ten seconds of work into the graph. The rate then falls to nothing, and it
begins again. A window cannot overshoot by more than itself.

**Nodes must steer by the same number.** At first a node counted its own unapplied work in full, and the wait for certificates by a third. The node that everyone waited for thus saw
three times the lag, and shut its window to 15 actions for forty seconds. Now all go by the age of the oldest block that nobody has certified, and what differences remain are taken up by
the age of their own queues.

**Fair shares and a short longest wait pull apart.** A treasury that asks for more than its share is served last, and so waits out the whole backlog. Half of what leaves is therefore simply the oldest.
A flood gains at most that half.

**One refusal in 256** told pay runs to slow down. Those few came back as repeats, which are refused while a line is late, and were the longest waits of all. Without it, a
scaled `payroll` took 35.0 s instead of 32.8, and the others' p99 was 2.9 s instead of 2.8.

**On real nodes the door took the processor.** Every arrival had its signature checked at once, however long it would then wait, so goodput was lowest just when most was offered. Checking only as an action leaves
the backlog would let a forgery hold a place in its victim's share. Instead the checks run at low priority while any co-op's line is late, and the surplus waits unchecked in its connection's lane.

Four nodes of one core each, offered 24,000 a second for 10 s, one run each on a busy machine: `./commons bench overload.json --nodes 4 --node-cores 1 --rate-factor 0.2 --time-factor 0.5 --member-factor 0.1 --state-gb 0.02`, without the last two phases.

| Signatures are checked | Receipted a second, during / after | Longest wait, s | Retries |
|---|---|---|---|
| at once | 6,900 / 9,900 | 23.5 | 1.5 million |
| at low priority while a line is late | 12,100 / 15,100 | 10.2 | 0.5 million |

Always at low priority did as well under overload, but the compiler's threads then starved the checks after a cold start: p99 was 2.6 s instead of 0.8 (at `--rate-factor 0.15`). Goodput during the burst is still only 80% of what follows it,
since every read is answered. The simulator does not have this priority.
