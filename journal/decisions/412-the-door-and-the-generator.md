# 412. What four real nodes were waiting for

**The problem.** `./commons bench workloads/overload.json --nodes 4 --node-cores 4 --state-gb 0.2` had never run in full. At `b262b773`, once with each client on a quiet machine of 32 cores:

| Client | Receipted a second, in the burst / after it | Longest wait, s | The generator's lateness, p99 |
|---|---|---|---|
| fixed | 48,700 / 54,500 | 54.5 | 2.7 s |
| library | 44,000 / 51,900 | 60.0 | 0.9 s |

One queue of 54,000 a second would have kept nobody over 25 s.

**The generator was being measured.** The library lets one connection have 65,536 requests open, and refused the rest itself, 13 million times. Those came back as repeats, which go last.
And all clients lived on one thread. Now a proxy may set that limit, and a heavy load runs as four shares.

That first made things worse: two runs did not end in their time limits. The fixed client asks four nodes every 2 s, which for a backlog of 1.5 million is 3 million requests a second.
A thread fired all the retries that were due before it read an answer, and one share saw no receipt for 30 s. Retries now give way to answers and first copies, and the report counts those that are
late. **So on one machine the storm is smaller than the workload asks for.** The runs that collapsed on a busy host ([400](400-what-a-node-of-300-costs.md)) were not reproduced; this may have been their cause too.

**The door idled.** With 130 MB of actions waiting, the mempool was empty and the intake threads used half a core. They had four slots, each refilled when the I/O thread next woke, and a turn of two
actions took a slot as one of 64 did. Slots are now counted in requests, and a hub may ask for several turns. Giving that to strangers too let 120 forgers have six turns each before they were charged, and
`HostileClientsTest` failed.

**Repeats have a lane of their own,** with little weight, and are refused unread while the network is swamped.

**Demand hid at the door.** A node whose actions wait unchecked seemed to have little demand, got a small window, and so kept them waiting. An action now says how long it stood there.

## It is still missed, and by more

At `4b1dc088` the same command had a longest wait of 76.5 s once, and gave actions up twice ([795](795-the-benchmarks-up-to-34531005.md#overload)). The old generator's limit had also held the storm back, and blocks now write
statements' lines, so how much is due to the changes above is not known. The longest waits are the busiest node's. Three causes are suspected, and none is proved:

- That node has most to do at its door, applies late, and so turns its window slowly. The others do not give way enough.
- A node drops an action that has waited 30 s (`Request.MAX_WAIT`; 658,512 answers of "outcome unknown" in one run). It comes back as a repeat, and repeats are refused until the backlog is gone. It should keep its place.
- One share's thread still falls a minute behind with its timers.

Not built: letting unchecked actions into the fair queue, and checking them as they leave. It needs sampling at the door to keep forgeries out of a victim's share, and a second way back to the client.
