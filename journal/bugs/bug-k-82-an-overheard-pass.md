# k-82: Whoever overheard a pass could read with it for an hour

Mended for nodes, in two steps. **Found by** reading.

**Cause.** A pass named only the node, and TLS is off until an operator sets it up.

**The first fix, now deleted.** A node gives each WebSocket a random id in its answer to the upgrade. The Java library, and so the command and the mirror, sign it as part of the address. Such a pass holds on no other stream, and not over HTTP. The node remembers nothing, and a pass without an id holds as before.

| Rejected without building | Why |
|---|---|
| Tie every pass to the first address that shows it | It refuses programs that follow the manual and change their address. It does not stop a neighbour behind the same router, and the node's table can be flushed |
| Passes that last a minute | A statement is read in a second |
| Refuse passes without TLS | It stops every network that has no certificate |

**Test.** `PrivateDoorTest.aStreamThatWasOverheardAndIsPlayedAgainOpensNothing`, seen to fail. On four real nodes a recorded stream was played again from the same address. It got the account before the fix, and `no-pass` after.

**Cost.** One signature and one check for each reader on each new connection.

**What it left.** An eavesdropper still read along. Over plain HTTP a client does not choose its connection, so the passes of the TypeScript library, of feeds and searches, and of `commons pass` could be reused. Whoever could alter the traffic could drop the header.

## The second fix: no pass in the clear

The option that was rejected above is the only one that stops reading along. A private node now takes a pass only over TLS, from its own machine, or from the `secure-networks` that its operator lists. The streams' ids are deleted, which saves a signature and its check for each reader on each new connection.

- Refusing was not enough. A client learns of the refusal only after it has shown its pass, and the eavesdropper could take that pass to the node's proxy, which has TLS. So through a proxy only a public address counts, and none that is written with `http://`. The host in the roster used to count there too.
- A proxy on the node's machine that itself serves plain HTTP is noticed only if it says so, in `X-Forwarded-Proto` or `Forwarded`. Those headers can only take rights away, so nobody gains by forging them.
- Counting all private address ranges as secure was rejected: an office's or a host's shared network is where listening is easiest.
- Having the libraries sign nothing for a plain address was rejected: they cannot know what the operator has declared secure.

**Tests.** `aPassThatWasOverheardOpensNothingFromElsewhere` was an expected failure. Its eavesdropper came from a loopback address, so it now has a node that holds only 127.0.0.1 secure. It also took over the replayed stream of the first fix's test. It and the two tests of proxies were seen to fail. On four real nodes, curl with a good pass got the account from loopback, was refused from another address, and got it again once that network was listed.

**Open.** An archive's port has no TLS, and the manual has always given it an `http` address. Refusing there would stop every archive, so it stands among the limits.
