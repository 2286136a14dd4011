# 491. The loads, run again

Every run of `bench` that was made while known-4 and load-10 were mended. [Journal 492](492-the-loads-a-third-time.md) has the later ones.

## Before

At `821029b4`, nearly alone on 32 cores, `overload.json --nodes 4 --node-cores 4 --state-gb 0.2 --client fixed` gave up 46,641 of 4,960,316 actions, and 324,537 reads. The runner had collapsed
([load-10](../bugs/load-10-the-runner-collapsed.md)). A second run was ended before its load began, to free the machine.

## After

These had 14 of those cores, shared with other work and partly with each other. The machine's load averaged 100 to 170, and for 60 to 80% of the time some thread was waiting for a core. No node got a whole one.
So the waits say little. The code is that of `0ab0c7a3`, `a0bd9a19` or `e7812198`, without some of what others merged meanwhile. The last six rows have `--member-factor 0.1 --state-gb 0.02`, and heaps of 0.75 to 1.4 GB.

| Workload | Nodes | Given up | p99, s | Verdict |
|---|---|---|---|---|
| `long-run.json --member-factor 0.1 --state-gb 0.1 --keep-mb 200` | 7 | **12,089,986** of 18,008,171 | | **P6 broken**; all others kept; all three archives over a minute behind |
| `recruits.json --node-cores 1 --client library` | 4 | 0 of 69,533 | 5.0 | every promise kept |
| `recruits-node-down.json`, likewise | 4 | 0 of 12,961 | 9.2 | every promise kept |
| `abuse.json --rate-factor 0.125` | 4 | 0 of 290,311 | 11.5 | every promise kept |
| `split.json --rate-factor 0.125 --keep-mb 4` | 7 | 0 of 240,562 | 53 | none broken; no archive read |
| `disks.json`, likewise | 7 | 0 of 300,664 | 3.1 | none broken; no archive read |
| `crashes.json`, likewise | 7 | **8,656** of 700,287 | | none broken; unserved; no archive read |
| the same after a mend of the runner, with twice its heap and `snapshot-blocks = 32` | 7 | 0 of 700,287 | 53 | none broken; no archive read |
| `overload.json --rate-factor 0.15 --client fixed` | 4 | 0 of 743,449 | 30 | every promise kept |

In all but the recruits' and `disks.json` the runner said that it had put retries off.

**The long run was starved.** After nine minutes each of the five nodes that had run throughout had had 500 s of processor time, and its threads had waited 2,800 s for more. The runner sent first copies 24 s late at the median.
The network ordered 11 million actions of 18, so this was a quarter of an hour of overload, in which the queue grew longer than the clients' patience. What it does show: the runner lived, in a heap of 8 GB,
to the end of its checks; the archives got everything once the load had ended; and 589 of P8's 1,000 receipts came from them. P6 failed because the killed node served again only as the load drained.
That happened in any overload that lasted, and is [load-13](../bugs/load-13-a-return-into-an-overload.md).

**The first `crashes.json`** was an overload too, and gave up only members whose first node a fault had hit. The runner had put off 4.8 million retries, theirs among them, which was a fault of its new bound.
That was mended before the second run. Since the heap changed too, and the machine's load, one run of each does not prove that this was the whole cause.

**The overload** was offered 18,000 a second, and served 7,200 during the burst and over 8,000 after it. The longest wait was 34 s, where one queue of 8,000 a second would have had 25.

**"No archive read"** is the runner's new verdict. Nodes keep at least eight snapshots and the blocks since, so a short run with `--keep-mb` does not test the archives' part in P8.
