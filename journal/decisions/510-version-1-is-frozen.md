# 510. Version 1 is frozen in a module of its own

**The problem.** A stopped ledger is a checkpoint and up to 4,096 blocks, which every start runs again. Neither the end of an epoch nor `close()` took a checkpoint. Version 2 changes rules that those blocks
ran under: attestations, enrolment, mandates and more. And since a ledger syncs every 16 blocks, after a loss of power an event log may be a receipt's only record. So something must still run version 1's rules and its ordering.

## Options

| | Verdict |
|---|---|
| Branches on the version in the live rules, as `Version` used to advise | The next steps replace the ordering rule and the store, so this means two engines in one set of classes. Not built. |
| A last release of version 1 that checkpoints as it stops | It does nothing for a folder that was killed, or for a backup. Not built. |
| Version 1's jars, behind a class loader | Nothing to copy, but binaries in the repository that nobody can build or mend. They also cannot make a restart that raises the version. Not built. |
| **A copy of the source, cut down to what reading needs** | Chosen. |

`protocol`, `hashgraph` and `ledger` were copied, and the ledger's shell and its store rewritten for one thread, without snapshots, pruning or readers. A throwaway program on the compiler's tree API then deleted every
member that the module's API does not reach. That leaves 13,200 lines in 155 files. The rules themselves are as they were, but for the version that a restart leads to.

## Decisions

- **The store says whose it is.** The folder's `version` file cannot: version 1 writes 2 there as it halts, and operators copy `ledger/` between nodes. A marker file in `ledger/` would go stale if the old release ran again. So the mark is an empty column family,
  `FORMAT_2`. RocksDB lets version 1 open no store that has it, the live store refuses one without it, and the manifest alone answers the question. The frozen ledger drops the mark before it saves a block, and sets it after its checkpoint.
  One trap: RocksDB's Java listing gives an empty list for a manifest that it cannot read, and no error. That now fails with the real cause.
- **The commit is one rename.** The blocks run on a copy that shares the table files. It is synced and renamed to `ledger-next`, and whoever opens the folder after that finishes the swap. The old ledger is not kept, since nothing would shred its erased texts.
- **The restart that raises the version has no new encoding.** Its body is version 1's, its nonce is in `eventsHash`, and its header's `nextRoster` tells a replay which version follows.
- **A staged snapshot is dropped.** Finishing it would have kept all of the snapshots' code, for pieces that peers serve anyway.
- **The old log still vouches for the disk.** With an empty new log every node would count as restored, and all would wait for the others. Until a node signs in version 2, its old log is held against its `.signed` file.
- **A damaged old log gives its sound frames,** where version 1 set the whole log aside.
- The live ledger now checkpoints at a block that raises the version, so a later release finds nothing to replay after a vote.

## Figures

All are real, on a shared machine with a load of 40 to 70 on 32 cores.

| | |
|---|---|
| Carrying over 2 million accounts, with 128,000 payments after the checkpoint, in a JVM told of 4 cores | 6.8, 7.7 and 5.3 s. The live ledger then opens in 2.5 to 3.2 s |
| The fixture `stopped`: 823 positions, in a cold JVM | 2.0 s |
| A later start, with nothing to carry over | 0.24 s, which includes loading RocksDB |
| `SIGKILL` at a system call of the carry-over or the opening after it (`strace -e inject`): every `rename`, and a sample of the links, deletions and syncs | 25 kills. After each, the next start had the same position, root and log |

The state is loaded twice, once by each version. A real conversion will need that anyway.

## The fixtures

`migrate/fixtures` has one network at eleven moments: 3.3 MB with xz, which finds what the nodes and the moments share. The tests set the nodes' clocks to 2029 or later, so what has expired does not depend on the day.
The loss of power is emulated: the ledgers are copied while the nodes are paused, and put back after the kill.

Writing them showed something that the design had not expected. With three of four nodes running, version 1 does not always halt everywhere after the vote: two tries of five left nodes running.
By reading, the first node to certify the last block hangs up before the others have its share. The ending is then on one disk, and only a rescue leads on. That became the moment `voted-unheard`.

## What the next conversion must add

The audit still founds a version-1 state, and reads a version-1 store at its checkpoint, with the live store. That holds only while the two formats agree. The fixtures' tests will fail when it no longer does.
