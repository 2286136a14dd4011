# 492. The loads, a third time

Every run of `bench` that was made while [load-13](../bugs/load-13-a-return-into-an-overload.md) and [load-16](../bugs/load-16-repeats-took-the-doors.md) were mended. Each was made once. A later long run is at the end.

## The overload

At `9cbb164e`, alone on 32 cores, `overload.json --nodes 4 --node-cores 4 --state-gb 0.2 --client fixed` gave up **44,167** of 4,960,316 actions. The runner was a bottleneck for the retries. A second run was ended at its start.

The rest had 16 of those cores, of which the host took about two when that was measured. These three had `--node-cores 2 --rate-factor 0.45 --member-factor 0.1 --state-gb 0.01` and nodes that printed their counts, and were ended once the load had drained, before their verdicts.

| Code | Given up | The busiest share's p99, s | Drained after, s |
|---|---|---|---|
| `9cbb164e` | 260 | 76 | over 180 |
| with load-16's overdue repeats mended | 0 | 79 | over 160 |
| and its hubs' co-op too | 0 | 51 | about 140 |

## Faults and abuse

All have the fixes of load-13, load-14 and load-16. The first four had eight cores each, and the fixes alone on top of `9cbb164e`, with a slowdown of 1.5 where there is now five thirds. The others had them on top of `d5d20e13`.

| Workload | Nodes | Given up | p99, s | Verdict |
|---|---|---|---|---|
| `recruits.json --node-cores 1 --client library` | 4 | 0 of 69,533 | 4.8 | every promise kept |
| `recruits-node-down.json`, likewise | 4 | 0 of 12,961 | 8.6 | every promise kept |
| `disks.json --state-gb 0.2` | 4 | 0 of 2,399,697 | 4.6 | every promise kept |
| `abuse.json --state-gb 0.2` | 4 | 0 of 2,322,592 | 18.2 | every promise kept; the runner put retries off |
| `split.json --state-gb 0.2` | 7 | 0 of 1,922,333 | 44.6 | every promise kept |
| `crashes.json --state-gb 0.2 --rate-factor 0.5` | 4 | 0 of 2,802,060 | 2.2 | every promise kept |

Only `crashes.json` was below its own rate: four nodes need 11 cores at the peak, and the runner more. None of these had archives.

## The long run

`long-run.json --nodes 7 --member-factor 0.1 --state-gb 0.1 --keep-mb 200` offers 20,000 a second.

- **At `9cbb164e`** about half of that was receipted, with all 16 cores busy. It was ended after two minutes, since it could only have been an overload.
- **With the fixes, and `--time-factor 0.4`,** it ran to the end of its checks and broke none of P1 to P8. But it **gave up 1,366,207 of 7,203,999 actions,** and all three archives were over a minute behind when the load ended. They then caught up, and gave 589 old receipts.

The nodes had 1.5 cores each, and the runner and its archives the rest. The runner sent four fifths of its retries over a second late. Once warm, the network ordered 17,000 to 19,000 a second, and up to 22,000 at the end, so it never made up for its start or its faults.
The killed node was 657 blocks behind when it first answered, and level 66 s later, in the middle of the overload. Meanwhile the others ordered 10,000 to 14,000 a second, which is the price of load-13's fix, at least in part. The wiped node served after 45 s.

So these cores are just too few for this workload. Whether the archives keep up with it on a machine that carries it is not known.

## The long run on a whole machine

The same command at `73239fa6`, at its full length and rate, alone on 32 cores, once. It ran to the end of its checks and broke none of P1 to P8. All 18,008,171 actions were receipted, and no archive fell behind.
The killed node served after 11 s and the wiped one after 19 s. Its verdict was still `UNSERVED`: **103,295 of 18,545,377 reads were given up,** and nodes said `overloaded` 37 million times.

The report does not say which reads those were. The likely cause is the ration of [door-10](../bugs/door-10-reads-from-archives.md). Three reads in a hundred are of an old post, and each draws a page of some 60 KB from an archive.
That is 36 MB/s, of which over a quarter falls on the busiest node, and a node may read 5. The retries began to grow after 110 s, before any fault. No run with a larger ration has been made to confirm it.
Among 300 nodes the same reads would be 0.12 MB/s for the average one.
