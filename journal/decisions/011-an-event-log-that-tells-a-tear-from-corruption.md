# An event log that tells a tear from corruption

**The problem.** A node must sync its own event, and all that it descends from, before anyone sees it. At 300 nodes that is
3,000 events a second with up to 300 parents each. After a crash the log's tail may be torn, which is harmless. Damage to
what was synced is not: the node may have forgotten something that it signed.

**Size.** 30,000 events of 300 parents and 2,000 bytes of payload, synced every 300, to a real folder. A throwaway loop,
not in the repository; the times are the thread's CPU time, over three passes, on a busy machine.

| | bytes an event | at 3,000 events/s |
|---|---|---|
| every parent spelled out (sized only) | 12,645 | 38 MB/s |
| **a dictionary for each segment** | **2,652** | **8 MB/s** |

Writing took 13 to 15 µs an event, and reading back 32 to 41. Naming parents by slot alone, as gossip does, would be smaller
still, but a segment could then not be read without the one before it, nor a fork's two sides told apart. It was not built.

**Tear or corruption.** With a checksum on each record, a bad record followed by a good one may be either, since a disk
can write unsynced pages in any order. So the unit is the sync: one frame for each, and no frame is written until the one
before is durable. Only the last frame can then be torn, and anything written beyond damage proves corruption. Frame heads
are sealed with a secret salt and their offset, so that a member's post cannot pose as a later frame.

`EventLogTest` cuts the power at random steps, recovery's own included, and flips every byte before the last frame.

**The limit.** Damage to the very last frame looks like a tear even if it had been synced. That node has an old disk, which
is what the safe start is for.

**The node's newest event.** Sparing its segment from trimming would keep every later segment too, for as long as the node
signs nothing. Instead each segment begins with a copy of it. "Its own" means signed by this process: an event under its
key that a peer brings back does not make an empty disk count as the original.
