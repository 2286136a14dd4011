# 824. What a backlog waits for

## Four real nodes

    ./commons bench workloads/overload.json --nodes 4 --node-cores 4 --state-gb 0.2

One run with the fixed client, alone on a quiet machine without AVX-512, with [820](820-applying-before-the-decision.md). **It gave nothing up, and its check found every promise kept.** The p50 / p99 was 12 / 46 s.
From the burst on it receipted 19,000 to 58,000 a second, and 40,000 on average, so **90% of the 70,000 is missed.** The runner was a bottleneck too, and had no room for 20 million retries.

The queue stood at the doors. Inside, an action took 20 ms to an event and 136 to be applied. Of the busiest node's 3.8 cores, taking actions in took 1.08, the sockets 0.57 and reads 0.16. The four nodes refused 65 million repeats.

A run at a tenth of the size was profiled on a crowded machine. It gave up no action, but 73,000 reads went unserved, with the runner short of memory. Three fifths of the intake's samples were for actions that had been applied already, and only a fifth for signatures.
For each of those the node made a proof that the number was used, verified its own proof, and then threw it away for the receipt. That was two fifths of the intake. It now looks for the receipt first.

**Left.** A quarter of the sockets' thread hashes repeats, to tell whether they are overdue. And one forgery in 200 actions spoils about half of the door's joint equations.

The gain of that mend was not measured.

`crashes.json`, run likewise at `8dd4379a`, gave up none of 5,605,051 actions and kept every promise, at 178 / 2,458 ms. No five seconds of its peak had under 34,000 a second.
The killed node served 26 s after its fault had ended, the paused one 44 s, and the slowed one 15 s. Those two were the same node.

## After a stall

On 300 real nodes a backlog drained at 20,000 to 62,000 a second ([780](780-three-hundred-real-nodes-again.md)). The median ledger's thread was a third busy: with 60 nodes slowed and others returning, the certificates waited for ledgers that were behind.

Simulated: `stall.json` with a partition of 8 s, 100 nodes on busy hosts, the library, one seed.

| Thousands of receipts in each second from the healing | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | p99, s |
|---|---|---|---|---|---|---|---|---|---|
| As it was | 8 | 3 | 26 | 114 | 128 | 97 | 96 | 101 | 11.3 |
| No event over 130 ms of upload, for shorter rounds. Dropped | 10 | 1 | 44 | 120 | 110 | 80 | 114 | 86 | 11.2 |
| As it was, with a fifth slowed | 8 | 3 | 0 | 72 | 90 | 110 | 92 | 79 | 12.8 |

So there it is at capacity after 3 s. **At 300 busy nodes it is not.** `blip.json` had 68,000 a second from the third second after the healing to the sixth, and only then 87,000 to 103,000. It gave nothing up, at 2.5 / 10.2 s.

Most forwarded batches are declined meanwhile, on real nodes 480 a second each. By arithmetic that takes 0.15 of a core and 1% of a link, so it was left.
