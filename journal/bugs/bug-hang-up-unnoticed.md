# The door did not notice that a client had hung up

**Found by** a rerun of [k-63](bug-k-63-a-storm-of-handshakes.md) on a real node, whose log had warnings from handshakes that ended on closed connections.

**How it showed.** After 31 calls of `curl`, one after another, `commons_api_connections` was 32. Closed connections kept their places and their share of the door's memory until a budget ran out, and work that waited for them was still done.
By reading, a door that was full of them also sent live connections away first, if those had been idle for longer.

**Cause.** `9f868b41` gave the door a core without sockets, and lost the line that closed a `Caller` with its channel. Version 2 has this bug, and version 1 does not.

**Fix.** `ClientSocket` closes its `Caller` when the channel ends.

**Test.** `HangUpTest`, seen to fail. The older test of that gauge has the node hang up, and not the client.
