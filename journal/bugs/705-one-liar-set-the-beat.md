# 705: One liar set the beat, and a restart could be dropped

Both were found by reading. Neither loses anything.

## The beat

A node goes by the middle third of the last 15 wishes for a round's length ([722](../decisions/722-a-round-as-long-as-its-jitter.md)). They come in the echoes of its statuses, of which it sends ten a second, to its peers in turn.
But it also answers the status of a peer that is behind, up to 20 times a second. So one liar that feigned to be behind had two thirds of the wishes, at every node.
It could hold rounds at 200 ms. By reading, it could also hold them at their shortest while the machines were full.

`InsistentLiarTest`, 19 simulated nodes, one seed: 38 rounds in five seconds with one such liar, and 63 without. After the mend, 64 with it.

| Option | |
|---|---|
| The newest wish of each seat | Among 300 it would be up to 30 s old |
| The newest of 15 different peers | Ten liars would do what one did |
| **One wish in each of a peer's turns** | Liars have their share and no more |

**Left.** Liars can keep their echoes back and send them together. By arithmetic, a third of the seats can so have their way for about a third of the time.

## The restart

Ending a session drops what has not been sent ([741](../decisions/741-links-that-survive-a-slow-peer.md)). Behind a full socket that could be the answer to the peer's own restart. The peer then took the next restart for that answer,
and began a session, while this side waited for another restart and ignored all messages, for up to 30 s. Such a link is now closed.
Keeping both restarts would save the handshake, but a peer that never reads could pile them up.
