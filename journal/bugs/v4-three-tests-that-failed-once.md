# Three tests that failed once each on a crowded machine

Their output was not kept, so the causes were sought by reading.

**`HostileClientsTest.aPaymentOvertakes…` raced with the node.** It runs the signature turns by hand, and counted them until the payment reached the host. But a checked payment
first crosses to the desk's thread, and the test went on running and counting the forgers' turns meanwhile. With that thread held up for 1.5 s it counted 46 turns, where 33 are allowed.

It now runs at most the same number of turns, and then only waits. It passes with the slow desk. It still fails if `FairQueue` puts newcomers last.

**Two timeouts in `RecoveryTest` are not traced,** and which cases they were is not recorded. Nothing was changed. What we read:

| Suspect | Finding |
|---|---|
| Two runs take the same port | No: `LoopbackPorts` claims its blocks |
| The round that `aFullDiskAndADivergence…` drops has no action, and so changes nothing | No: the header has the events' hash |
| That one round is skipped by a snapshot, so that the test waits for a divergence for ever | Possible for a node that lags, with a snapshot every four blocks. Not seen |
| The two cases in which nothing tends node 2 hang if it asks for a restart during their first payment | Possible. Not seen |
| `nothingIsLostWhenEveryDisk…` simply runs out of time | Likely under crowding: it [needs 157 s of its 240](bug-attack5-2-a-copy-from-a-backup-signed.md) in CI |
