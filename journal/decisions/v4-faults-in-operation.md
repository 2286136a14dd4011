# Seven faults in operation, and two dependencies

Each fault was found on four real nodes of 876a4b42, by a script that makes one mishap. All figures here are real, from single runs on
four cores of a shared machine. Wide-area paths were real TCP through a TUN device with packets of 1,500 bytes.

| Mishap | Before | After |
|---|---|---|
| Standard error is full, and a peer dies | no receipt in 45 s, and `/health` 200 | a receipt after 0.2 s |
| No descriptors, or no threads, for 3 s | no link 45 s after the peers' return | linked as soon as they are back |
| Packets over 1,420 bytes vanish | no receipts, and no cause named | one wait of 6.0 to 7.6 s (three runs), then 0.2 to 0.9 s; `doctor` names it |
| CUBIC, 200 Mbit/s, 160 ms, 0.1% loss | 17 and 21 Mbit/s from three peers | 62 Mbit/s. The host's own BBR had given 43 and 52 |
| The disk of shards is read-only | `doctor` and the metrics saw only the other disk | both name it, and the log warns |
| A limit of 4 GiB, shown but not enforced | passed in 15 s, idle | 2.15 GiB after 90 s |
| One failed read of `CURRENT` | a segmentation fault | the listing is tried again |

## The log, and stuck threads

`QueuedLog` gives the log a thread and a queue of 4,000 lines, and counts what it drops. The JVM writes its own warnings on the thread
that meets them, such as a failure to start a thread, so the launcher also passes `-Xlog:async`. The price: a `kill -9` can lose the last lines.

`Watchdog` gives each working thread an empty task every second. Timing each real task instead would cost every task a clock's reading,
and would miss Netty's threads. It counts ticks, so a pause blames nobody. Threads with short tasks get 30 s. The others get five minutes,
because a supervisor that restarts unhealthy nodes must not cut short the loading of a large state, again and again. Humble pools are
not watched, since they may rightly get no processor at all. The node does not restart itself: closing would wait for the stuck thread.

## Redialling

The dialer was a chain of callbacks, and any step that threw ended it. Catching the two known failures would have left the next. Now
each step is a future that starts its successor before it ends, and a sweep goes on wherever the last one is done. A timer's task that
throws is never run again either, which held for the links' tick, the sweepers and the watch on archives: `Chore` wraps those.

## A small MTU

- Always sending small segments is simplest, but costs every link about 2%, and much more on paths with jumbo frames.
- Linux's own probing is a setting of the host, which no socket can choose. `TCP_MAXSEG` has no effect once connected.
- Chosen: the call after a stall asks for segments of 1,024 bytes, which binds both directions. If that very call succeeds, the size stays.

A black hole in one direction looked healthy to both sides: the sender still hears heartbeats, and the receiver's are still acknowledged,
so the link lingered for 36 s. The sender now hangs up at five retransmissions of one segment while it still hears the peer.

Two things were wrong at first. The real network passed, but a test with a relay did not: Netty hands a decoder the rest of a half-read
record when the connection closes, and that counted as hearing from the peer, so a stall in the middle of a record was missed. And
`doctor` probed from the machine's default address, not from `dial-from`, and so tested another path. It needs nothing new of its peers:
a node hangs up on bytes that are not TLS, and one that does so for 16 bytes but not for 10,000 has not got them. That tests only the way out.
If the caller runs an older release, nothing helps.

## Congestion control, and unsent bytes

BBR is chosen once a socket is connected, since a route's `congctl` replaces an earlier choice. The kernel's unsent bytes went from 256 to
32 KB. By itself that gains no time, as the bytes then wait in `FrameQueue`, in the same order. So slices of long answers now wait
apart, and share the link equally with the rest. Strict priority could starve a node that is catching up on a thin link. The replica's
`SendQueue` already lets everything overtake slices, so no order is new. Neither change was timed by itself, nor with 300 nodes.

## Memory

`OffHeap` guessed the machine from the heap. `MemoryBudget` reads the limit that the JVM sees. The heap is sized by the JVM's own
options, so that no script has to read control groups. Only `commons node` refuses: local networks give their nodes small heaps of
their own. Netty's buffers are capped at a quarter of a large heap. That cap has not been tried under a flood.

## Disks and RocksDB

`Disks` lists every folder that a node writes in, and groups them by device. A link that leads nowhere counts as a disk that is away.
The unit names `/srv/commons`, and not `data/shards`: systemd would make that a mount point, which could not be replaced while the node
runs. The unit was not run under systemd. `RocksOptions` makes all options, but for version 1's frozen store, which has its own tracking of logs.
The crash needs a manifest that names a closed log, so a first test with a few small writes passed without the fix.

## jblst and Netty 4.2.22

blst-java and jblst gave the same keys, signatures and verdicts for 40 keys and 4,800 sound and malformed encodings. A check took 1.05
and 1.34 ms before, and 1.14 and 1.23 ms after. The new library has both code paths and asks the processor, so the check for ADX is gone.
Two nodes of each release gave receipts together, which both commands verified. No processor without ADX was at hand.

## A false progress line

It said `about 1 MB to go in 1 s` for 45 s, with up to 28 MB left: it averaged answers, but counted pages of posts, which take several
answers each. Dividing by the finished pages would err the other way, since 256 pages are under way at once. For posts it now forecasts nothing.
