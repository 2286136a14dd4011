# 543. A slow node's members

**The problem.** On 300 real nodes the members of starved nodes were told `behind` or `not-ready`, and were the whole p99. Relaying had three holes:

- It began only two seconds behind, and only for new requests. What the node had taken until then waited for its own ledger, and a held read was refused after 2 s.
- It was off behind a congested link. That is judged by late echoes, and a starved processor makes them late too.
- A node said `serving` for 30 s after its last block, though it refused every action after 5.

**Relaying sooner was weighed, and not built.** A relay passes on only what proves itself, so a true "over quota" or "not found" becomes "ask again". After every hiccup that would be worse than the wait.

**Hedging** has no such cost. A node that lacks a block which an honest peer has had for 200 ms also puts its waiting actions and held reads to that peer. The client gets whichever proved answer comes first.
A node that is not current now relays whatever its link seems to be, and one that refuses every action says `stalled`.

**The clients** already left a silent node after 300 ms, but for one that they had found by themselves, which got a second so that a queue of handshakes could not feed itself.
An open connection does not stand in that queue, so it now gets 300 ms too.

**Not mended.** A node behind a link of 10 Mbit/s at the peak hears everything seconds late, its peers' heights too, so it does not know that it is behind. Our clients leave it for its late acknowledgements.
