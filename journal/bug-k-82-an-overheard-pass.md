# k-82: Whoever overheard a pass could read with it for an hour

Mended for streams. **Found by** reading.

**Cause.** A pass named only the node, and TLS is off until an operator sets it up.

**Fix.** A node gives each WebSocket a random id in its answer to the upgrade. The Java library, and so the command and the mirror, sign it as part of the address. Such a pass holds on no other stream, and not over HTTP. The node remembers nothing, and a pass without an id holds as before.

| Rejected without building | Why |
|---|---|
| Tie every pass to the first address that shows it | It refuses programs that follow the manual and change their address. It does not stop a neighbour behind the same router, and the node's table can be flushed |
| Passes that last a minute | A statement is read in a second |
| Refuse passes without TLS | It stops every network that has no certificate |

**Test.** `PrivateDoorTest.aStreamThatWasOverheardAndIsPlayedAgainOpensNothing`, seen to fail. On four real nodes a recorded stream was played again from the same address. It got the account before the fix, and `no-pass` after.

**Cost.** One signature and one check for each reader on each new connection.

**Open.** An eavesdropper still reads along. Over plain HTTP a client does not choose its connection, so the passes of the TypeScript library, of feeds, searches and archives, and of `commons pass` can be reused. `aPassThatWasOverheardOpensNothingFromElsewhere` is expected to fail. Whoever can alter the traffic can also drop the header.
