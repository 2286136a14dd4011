# storage-5: Zeros at the end of RocksDB's manifest passed for damage

**Found by** trying a lead of the tester of storage, on the real store but with no node. The lab's losses of power only cut files short. Some file systems keep the new length, and give zeros for what was not written.

| Zeros in what was not synced | The store |
|---|---|
| 100 holes in the log, from 4 KiB to its whole end | Opened, with every synced block |
| The manifest's last record, from its head on | Opened |
| The rest of that record, after a sound head | Was refused as corrupt, so its node would set it aside |

Nodes take checkpoints at the same blocks, so one loss of power could do that to several.

**Fix.** If RocksDB refuses the manifest, `UnwrittenSectors` cuts off the whole sectors of zeros at its end. That leaves a record that is cut short, which RocksDB passes over.

**Test.** `UnwrittenSectorsTest`, whose first case was seen to fail without the fix.

**Not mended.** A hole in the middle of one record, with written sectors after it, cannot be told from damage. The event log needed nothing: it takes any bad last frame for torn.
