# 333. Shorter answers, and a proxy that fell behind

**The problem.** The busiest node sends its clients about 1,600 bytes for each action: a receipt, and a read with its proof. Nobody else can send them. So it now carries less in its own events, and the answers are shorter.

| Option | |
|---|---|
| Deflate on the stream | It would find the same repeats, but by our estimate costs as much as checking a signature, on the one I/O thread. Not built. |
| One proof for many receipts | A new kind of proof in every client. Not built. |
| **Each reply as its difference from the last of its kind** | Only a common start and end, and only for a client that asks. "Send each receipt and value…", 74f0eed |

Four real nodes at 12,000 actions a second, 200,000 members: the median node sent clients 31.0 Mbit/s before and 20.0 after (`peak.json` cut to 45 s, `--rate-factor 0.3 --member-factor 0.1`). A device, with one request to a stream, gains
nothing. Larger blocks and more members leave less in common, and the simulator still charges the old sizes.

**The collapse.** One such run, on a starved machine, fell behind in its first seconds and never came back: p99 43 s, 13 million refusals, and 87 Mbit/s to clients. We had thought that not reading from a connection was always
the gentle way. But a proxy's actions stand in the same stream as its retried reads, and the answers to those, and the text of the refusals, filled the clients' part of the uplink. Few receipts meant little that was prepaid, so it stayed full.
The time that a thread spent preempted was also charged to the link.

Now reads and repeats are refused ahead of a proxy's actions, a run of refusals takes a few bytes each, and the link is charged only for bytes (e336f0e). That run could not be repeated at will. Nodes held to one core and offered twice what they can do
did not collapse afterwards ([331](331-a-window-for-overload.md)).
