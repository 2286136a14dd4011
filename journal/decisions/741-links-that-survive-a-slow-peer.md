# 741: Links that survive a slow peer

**The problem.** In `crashes.json` on 300 real nodes ([691](691-version-2-on-three-hundred-real-nodes.md)) the logs have 258,000 lost links, of which the 99 kills explain some 20,000. Each cost a TLS handshake on full machines.

| Lost because | Lines | Cause |
|---|---|---|
| The peer closed it | 205,650 | Mostly: a node refused a peer's new link while it had not handled all of the last one's messages. It did so after the handshake and its own hello, so the caller counted a success, and called again 25 to 50 ms later. One lagging node hung up 20,339 times |
| Silence | 29,398 | 60 nodes were paused for 15 s. On waking, their own timers fired too, before they had read anything. That began the refusals |
| A reset | 22,770 | The kills, mostly |
| A full queue | 15 | Our first guess, and wrong |

18,000 of the first row came before any fault. Handshakes on cold machines took so long that the lower id called too. By our reading, one side then took the second link and the other refused it, so both were lost.

## What changed

| | |
|---|---|
| The limit on unhandled messages is the seat's, not the link's | A new link is taken, and read once there is room. Decoding stops at the limit, so what came with the hello waits too |
| Silence or a full queue ends the session, not the connection | Both replicas see a lost link and a new one, so they and the simulator did not change |
| Silence is counted in ticks of one timer | A node that was paused blames nobody. It replaces 600 timers and a listener on each write |
| Of two calls that cross, the higher id's is kept | Both sides choose alike |
| Calls back off unless the last one lasted a second | |
| A slow handshake has its 15 s | 6 s of silence used to throw its work away |
| Frames wait unencrypted | 299 slow peers share one copy of an event |

**On 300 real nodes,** with the same faults, the peer closed a link some 11,000 times, where it was 205,650. That run showed a bug. An event that was dropped during a suspension counted as having named
its epoch, so 1,525 resumed links were closed as malformed. It is mended. Links of the slowed nodes still fell silent, 30,000 times, and about a third of those needed a handshake.
A suspended link is now reset when it is closed, so that the kernel drops its queue. What that gains is not measured.

**Not chosen.** A longer limit on silence would leave the replica asking a paused peer, and would hand that peer 15 s of stale events when it wakes. Resumed TLS sessions would make the storm cheaper, and not end it.
Never closing a silent link is worse after a partition, since TCP's pause between tries doubles. So the kernel is asked whether the peer's machine still acknowledges. A proxy that acknowledges for a dead peer hides that for 30 s.
