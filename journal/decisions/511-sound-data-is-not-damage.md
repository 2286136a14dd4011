# 511. Data that a release cannot explain is not damage

**What happened.** Four nodes were stopped after one `space create`, and started with `Prices.SPACE_BYTES` changed by one. Each replayed its newest blocks, got another root, moved its ledger to `ledger-damaged`, and waited for
a snapshot that nobody had. The original build then waited too. `Ledger.open` had reported every failed replay, and every record that it could not decode, as a damaged disk.

**The mend.** Damage now needs proof: a checksum, a body's hash, a link or a certificate that fails. Otherwise the node does not start, says why, and leaves the ledger in place. Only a block that fails to replay has its certificate checked, so a start costs no more.

| The same kind, elsewhere | Now |
|---|---|
| A record that passes RocksDB's checksums but does not decode, as the ledger opens | Halts. |
| A table that the release does not know | Halts, and names it. |
| A running node that diverged twice in ten minutes set its ledger aside, and deleted it 12 hours later | That rule is gone. Each start checks the state against a certified root, so a second divergence points at the release. After three the node stays halted. |
| A state that does not hash to its root | Unchanged. It looks the same as a snapshot that was cut short, and nothing is overwritten until peers offer a certified one. |

The cost: a node whose *log* keeps leading it to a wrong block used to get past that by a snapshot, and now waits for its operator. By reading, that takes a third of the nodes lying, or a bug.

**Tests.** `UnexplainedDataTest`, `RecoveryTest.aNodeThatKeepsDivergingKeepsItsLedger`, and for the frozen rules `Version1DataTest.aNodeThatCannotExplainACertifiedBlockHaltsAndChangesNoFile`.
The second was seen to fail before the mend, and the planted bug `changed-rule-called-damage` fails the first. On four real nodes the changed price now stops the start with that message and moves nothing, and the original build then resumes.
