# 410. One queue out of three hundred

**The problem.** The window of [331](331-a-window-for-overload.md) had been tried on four nodes. At 300 (`b262b773`, simulated, 192,000 a second for 8 s) the longest wait was 26 s, where one
first-come queue has 10. A print of four nodes' windows, second by second, showed two causes.

- **It swung.** Receipts come a block at a time, and the room that they made was filled at once. That became one great block, and then nothing for two seconds.
- **Windows did not follow demand.** The busiest node had seven times the clients of the eleventh, and one and a half times its window. Its members waited out the whole overload.

## What was tried

One seed each, on working trees between `b262b773` and `13053f70`, which were not kept. Other parts of the replica changed meanwhile, so a second either way says nothing.
`./commons sim --workload workloads/overload.json --nodes 100 --rate-factor 1.4 --time-factor 0.3` offers 168,000 a second for 6 s.

| The window is so many seconds of the node's demand, paced, and | Longest wait, s |
|---|---|
| doubles or halves in a second, as before (at `--rate-factor 1.5`) | 15.7; 15.1 at 0.4 of that speed |
| is steered eight times more gently, from 1.5 s | 13.6 |
| the same from 1.1 s | 11.1 |
| ends once the ledgers have kept up for 3 s, and every repeat is refused meanwhile | 11.3; 11.9 without the refusals |
| the same, with the checks ordered over 5 s and not 2 ([411](411-checks-by-age-and-ring.md)) | 9.8 |
| never ends with a deep backlog, and begins at a lag of 800 ms | 12.6 |

With a burst of 12 s that last one had 24.5 s. The ledgers kept up, so the seconds grew without end, while the links were full: and in full events every node gets the same room, whatever its
window. Counting full events as 810 ms of lag gave 22.5. **Steering by fullness itself** made all nodes' queues equally old, within 0.4 s.

Not built: announcing backlogs or ages to peers, which a liar could inflate; and a rate that is a fixed function of the lag, which by arithmetic needs 4 s of lag to be stable at 300 nodes.

## At 300 nodes

Capacity is 86,000 a second ([413](413-twice-the-peak.md)). `--nodes 300 --rate-factor 1.4 --time-factor 0.5` offers 168,000 for 10 s, so one queue's longest wait is 9.5 s, plus the usual 1.8.

| Repeats are all refused once the window limits, and | Longest, fixed client / library, s | Copies handed on, per action |
|---|---|---|
| first copies have waited 2 s | 21.2 / 19.7 | 2.6 / 2.2 |
| they have waited 1 s, or events are full | 16.6 / 18.1 | 1.3 / 1.1 |

Repeats come to nodes that have no queue yet. There they looked like demand, and widened the windows of the small nodes. Two runs at full length (`13053f70`, `--rate-factor 1.43`) were ended 17 and 25 s into their backlog. After its first seconds they receipted about 87,000 a second; their longest waits are not known.
**On four real nodes it does not hold** ([412](412-the-door-and-the-generator.md)).

## Wrong guesses, and what is left

- Reopening as soon as the lag is low is right after a hiccup and wrong with a deep backlog. So the window grows by the ledgers' idle time *against the backlog's age*.
- Closing at 400 ms made members wait for a pay run, whose blocks may take 500: p99 2,392 ms against 1,769 (100 nodes, `bulk-payroll.json`, `--apply-micros` 12 and 11, so not the same run).
- The first seconds still overshoot: the lag reaches 1.5 s, the window shuts, and the ledgers then idle for two.
- A node that is slower than two thirds of the others gets its receipts late, so its window turns slowly, and its members wait longest.
- What an epoch leaves unordered now goes through the window. A backlog after a stall does so only if the ledgers then lag; otherwise the events' room bounds it.
