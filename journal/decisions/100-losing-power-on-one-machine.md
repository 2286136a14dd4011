# Losing power on one machine

**The problem.** Killing a process loses nothing that it has written: the kernel still has it. So `kill` cannot tell a node
that syncs from one that does not, and P1 rests on syncing.

**Options.** Only the last was built.

- A block device that drops writes (`dm-flakey`, a loop file copied at the instant) needs root.
- A FUSE file system needs `/dev/fuse`, and slows every read and write.
- A seam in Java reaches the event log, but not RocksDB. The simulator has such a disk already.
- A preloaded library sees what the JVM and RocksDB both ask of libc. It needs only `cc`.

**The choice.** The library leaves writes alone and only takes notes at each sync: a file's length, and a folder's entries as
hard links. That is enough because a node only ever appends. After the kill, `VolatileDisk` rebuilds the folder from the notes, so
unsynced creations, renamings and deletions are undone too, which is harsher than ext4. The notes are extended attributes, because
they follow a file through renaming and die with it, where an inode's number would be used again.

Until the fault ends the process is frozen, not killed, so that no connection closes.

**That it bites.** `commons bench workloads/split.json --nodes 4 --rate-factor 0.2 --member-factor 0.01 --state-gb 0.01
--time-factor 0.3`, in which all four nodes lose power, with the patches of `lab/mutants`:

| | Given up, of 115,488 | Verdict |
|---|---|---|
| as it is | 0 | every promise kept; each node lost 117 KB of RocksDB's log, which holds the history too |
| `event-log-never-synced` | 34,183 | broken: the network never moves again |
| `ledger-never-synced` | 34,224 | broken: the same |

Both show as a standstill, not as a second order: nodes that have lost what they signed refuse to sign. No missing sync was found
in the node itself.

**Not covered.** Writes in place and through `mmap` are not undone, and a tail is lost whole, never torn. The simulator tears them.

**A wrong guess.** The first version printed one total of lost bytes, and 17 MB looked like proof. Nearly all of it was RocksDB's
native library, which is unpacked at each start. It now prints each file.
