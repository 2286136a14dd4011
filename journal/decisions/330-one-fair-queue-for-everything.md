# 330. One fair queue for everything at the door

**The problem.** Four attacks needed no key. 800 connections that never read killed a node; 9 Mbit/s of bad signatures took payments to 15 s; a trickle of block requests
drew 3.7 Gbit/s; 129 addresses took every connection. Each resource had a limit of its own, most of them for each connection, and connections are free.
`HostileClientsTest` has one test for each.

**The choice.** One hierarchical queue, `FairQueue`, for every resource that is a flow, and `Holdings` along the same path for the two that are stocks: memory and
connections. [FAIRNESS.md](../../docs/ARCHITECTURE.md#overload) has the result. `Turnstile`, `Brake`, `Usher`, `Doorway` and nineteen limits went.

**Options that were reasoned about, not built.**

| | Why not |
|---|---|
| Deficit round robin | A newcomer waits a whole round: 500 prefixes at 4 ms a turn on two threads are a second. And a job's cost is known only afterwards. With virtual time a newcomer goes first, and a debt is just a later time. |
| Equal shares for prefixes, and nothing more | A proxy with 2,000 members a second would get a 501st of the node. |
| A prefix's weight grows with its receipts | A flood from the proxy's own /24 would inherit a weight of 100,000, and starve everybody else. Ranks bound that at 8. |
| All answers wait for the uplink | Four nodes at the peak send clients more than consensus leaves of 200 Mbit/s. Delaying receipts does not make them fewer; it makes clients repeat. |
| Netty's TLS handler with an executor | It delegates only the choice of certificate. The key exchange and the signature stay on the I/O thread. |

**What went wrong on the way.**

- *The virtual clock.* Left at the last share served, it stops under an endless supply of newcomers. Advanced with every charge, it puts newcomers behind a round of the others.
  A unit test found the second. It now advances with a share's first charge only.
- *The budget was kept, and the process held 2.4 times as much.* With 3,000 half-sent bodies against 256 MiB, Netty's default allocator had 637 MB of direct memory, and
  its pooled one 268 MB (`HostileClientsTest.halfSent…` with those sizes). We take the cause to be chunks that closed connections leave part empty.
- *500 new connections a second.* With epoll Netty accepted one connection in each turn of its loop, and ours gathers for 2 ms. Filling a node took nine seconds in a test, which is how it showed.
- *Decoders read on by themselves* when they hold half a message, whatever `autoRead` says. `ClientSocket` swallows those requests.
- *A long answer over TLS stalled.* Netty's handler keeps most of it back and calls the channel unwritable, while our queue waited for the channel. Unsent bytes are now counted behind that handler.
- *The I/O thread spun for ever,* on four of twelve nodes with 256 MB heaps under `unread` over TLS. To resume reading can close a socket on the spot. Its memory was then counted once more, and the loop that makes room
  closed the closed connection again and again. Thread dumps showed the loop, and a stack trace kept at each close showed the way there.
- *The fine for a bad signature was never levied* at first: the refusal was compared with one of another wording. The test of forgeries passes without it, since newcomers go first anyway.
