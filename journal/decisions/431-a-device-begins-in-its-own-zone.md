# 431. A device begins in its own zone

**The problem.** `phones.json` had a p99 of 1.56 s where the same load on shared connections had 1.15. Nearly every request opens a connection, which takes three round trips, and
a device began at any of the nearer half of nine nodes: at p90 its acknowledgement came after 277 ms. Those that took over 300 ms were hedged, as was every wait of over 1 s, handshake included.
And one time in five it began at its own co-op's node, which for the largest is 2,000 handshakes a second.

**The change.** Round trips count in zones of 60 ms. A device draws 12 nodes and begins at one of the nearest zone, at its own only if none that it found is as near. A new connection is given its two
round trips more, and the wait for a receipt counts from the acknowledgement. An overdue read asks one more node, not two.

`./commons sim --workload workloads/phones.json --nodes 300 --time-factor 0.1 --client library`, on the replica of b262b773, one seed:

| | Acknowledged after, p50 / p90 | Requests an action | Wait, p50 / p99 | Elections that took an extra round |
|---|---|---|---|---|
| the nearer half | 75 / 277 | 2.12 | 1,057 / 1,556 | 15% |
| zones of 60 ms | 68 / 190 | 1.33 | 930 / 1,303 | 6% |
| zones of 40 ms | 62 / 154 | 1.26 | 893 / 1,163 | 1% |
| **60 ms, with [430](430-a-hedge-must-not-be-carried-twice.md)** | 65 / 186 | 1.08 | 893 / 1,262 | 6% |

Zones of 40 ms gain about 35 ms at p90; the rest of that row's p99 is its luck with elections.

**The trade.** The nearer half gave liars that seem near to everybody at most twice their share on any map. A zone does so only where three honest nodes in eight are in it, as on the target's map, and with 40 ms it would be two in eight.
So that such liars cannot hold a device for a second wait, one of the two nodes that it turns to is drawn from any zone.
