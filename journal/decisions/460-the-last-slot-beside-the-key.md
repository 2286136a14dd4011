# The last signed slot, beside the key

**The problem.** A data folder that was put back from a copy looked like a current one. In a stall its node signed a slot again, and lost its seat for it.
`ComingBackTest` had that execution, as the one fork that the simulator excused.

| Option | Cost for each own event | What it misses |
|---|---|---|
| Count the starts, in the folder and beside the key | none | a copy that was taken while the node ran |
| Write the slot without a sync | none | a loss of power, and then a restored folder: the usual order of things |
| Sync a lease, some rounds ahead | a sync now and then | a copy from within the lease, as any is that was taken in a stall |
| Sync the slot while the log syncs | none, if the disk does both at once | after a crash the file may be ahead of a current log. A loss of power everywhere could then leave a third waiting for ever |
| **Sync the slot after the log** | one sync of one sector, overwritten in place | a rollback of both |

The last was chosen; the others were only reasoned about. On a shared and busy machine, 500 such writes took 0.47 ms at the median and 1.7 at p99, where 200 KB
appended to a log took 0.95 and 2.7 (`open`, `write`, `fdatasync` in a loop). A node makes some ten events a second, and the syncs before a block's share pay nothing.
The simulator does not charge for it, but gives an upper bound: with *every* sync twice as long, 6 ms instead of 3, p50 / p99 went from 553 / 729 ms to 565 / 741
(`./commons sim --scenario peak --nodes 31 --peak-seconds 10 --seeds 3 --sync-millis 6`).

**A wrong step.** The file is made with the key and says "nothing yet", so at first that alone told a new node from a wiped one. An attack showed that people copy
their keys just after making them, and that file with them. Now it counts only together with the data folder's marker `founded`. The file names its key, since
otherwise a key from a backup could inherit the "nothing yet" of one that was made a moment before.
