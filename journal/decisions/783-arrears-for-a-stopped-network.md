# 783: Arrears for the months in which version 1 stood still

`Version1NetworksTest` carries a stopped network over two years later, and collects one rent of 12. It collected 288.

The conversion begins arrears with its block's month. But a restart, and an epoch's round 0, bear the time of the block before.

| Option | Against it |
|---|---|
| Convert later | Reads and rules need version 2's state at once |
| Forgive any month that block time leaps over | A later stop would wipe out true debts |
| **Drop arrears once more, in the first block whose time has left version 1's last** | One more pass over the accounts, and only if the month has changed |
