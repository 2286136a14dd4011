# door-4: TLS records of one byte cut a node off

Found by a review.

**How it showed.** Waves of calls, each with its hello in pieces of one byte, kept the thread of all links busy. The node lost its links.

**Cause.** For each piece of a handshake message the JDK copies all that it has of it.

**Fix.** `Encryption` closes a connection whose handshake takes more than 32 records. An honest one takes about five.

**Test.** `StrangersHellosTest`.

**Cost.** None.
