# k-85: A flood from hundreds of networks kept peers from linking

Mended for peers at known addresses. **Found by** reading.

**Cause.** Room for a new caller is taken from the prefix that has the most. With one call from each of over 256 prefixes, that was simply the oldest call, so no handshake with a distant peer lasted to its end.

**Fix** (`Strangers`). Each seat has a place at the address where this node last called it, and one at the address from which it last proved its key. Calls within those places go last. A liar can claim only its own two.

**Tests.** Two cases of `MeshTest`, seen to fail. On four real nodes, one could only call node 0, through a relay with 300 ms of delay each way. The link was cut while 400 prefixes flooded node 0. Before, it stayed down for all 25 s of the flood. Now it is back in 3 s.

**Cost.** None was found.

**Open.**

- A peer that cannot be called, and calls from an address that this node has not seen since it started. `MeshTest.evenIfItComesFromHundredsOfNetworks` is expected to fail.
- New devices at the clients' port, which nothing tells from the flood. No fix was tried.
- An archive does not count its connections, since the JDK's server shows it none before the headers are read. That server's one limit is for all callers together, and would make it cheaper to shut the seats out. No fix was tried, and no test shows it.
