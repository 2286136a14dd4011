# operate-4: `audit` passed a node whose every shard was zeros

**Found by** a model that tested the operators' tools on real nodes.

**How it showed.** With all 32 files of shards filled with zeros, it said that nothing differs. Once a node has pruned, those files are all that it has of old history.

**Cause.** The command opened only the ledger.

**Fix.** `ShardAudit` reads back every shard of each period of which the ledger counts the seat as a holder, and checks it against the sealed roots. The audit fails with the number of bad periods and the first.
It goes by the newest state. The rest of the audit stops at the last checkpoint, but that may know of no period yet, or name an edition that an erasure has replaced. A period that the seat has yet to fetch is no fault of its disk, and is not counted.

**Cost.** The state is loaded a second time, and all shards are read.

**Test.** `Version3NetworksTest.anAuditFindsOneWrongByteInAShard`. The tester's script could not be run again: its network sealed no history in time on an overloaded host.

**What is left.** The whole stripes that a node with `history = all` keeps beside its shards are not checked. They are a copy for speed, and are verified at each read.
