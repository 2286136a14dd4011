# 130. Attacks found by reading, and what held

**The problem.** Random seeds try the lies that their authors thought of. So the core, the log and the ledger were read by
someone who had written none of them, for an execution that breaks a promise. Each finding got a test that failed first.
All but 3 and 6 are in the simulator's `AttacksTest`; none was run on real processes.

| | Execution | Before | Fix |
|---|---|---|---|
| 1 | A liar signs one forged event twice: one hash, two valid signatures, so no fork. Each node puts the one it saw into the block's evidence. | Honest nodes made different blocks (P2), with one liar of four. | `BlockBody.hashOf` counts that signature as zeros. Nodes and the client check it when they take a block. |
| 2 | Liars answer statuses with a time from the future, so they seem nearest and get every request. They withhold the manifest in turns, or give one block every 1.7 s. | 20 s after its return a node was 279 blocks behind (2 liars of 7), or 181 (4 of 13). | `CatchUp` and `Pieces` rank peers by what they have delivered. |
| 3 | Each peer that owes an answer begins a frame of 512 MiB. | All were buffered at once, and a node exits when memory runs out. The test shows only that both of two were let in. | `LongFrames`: an eighth of the heap for all links; the oldest gives way. |
| 4 | Two nodes each send a wrong share, at different times, and are sound again. Then a third goes down. | No certificate in the 11 s watched: their shares were ignored for the whole epoch. | A pardon whenever a block has waited 4 s. |
| 5 | A node loses its disk, recovers and signs. Later it takes a snapshot into a new epoch, which cannot move without it. | It waited as if its disk were still empty, until restarted. | The disk counts as original once the node has signed on it. |
| 6 | A node mends the state of its own block, and a liar offers that header with a false certificate. | The ledger saved the false one, and served it. | It keeps its own. |

**The choice in 1.** Dropping the signature from the evidence is simpler, but then only the certificate says that the
node lied, and the proof no longer stands alone. Putting the signature under the event's hash would make the two a fork, but
changes every name in the graph. So bodies may now differ in those 64 bytes. Neither
other option was built. This attack was known for coins; it came back where the ledger met the graph.

**Wrong guesses.** Four liars who simply withhold blocks did not keep a node out. Probably they time out together, and are
shunned together. It took liars who answer just in time. An early test of 5 passed during the very stall that it was
meant to show, because it watched the height of the one node that was still catching up.

## What held, by reading only

- **Power loss.** The log is trimmed by the durable block, never the certified one. A signer that had jumped can still
  derive its block, once the blocks before it are derived by their own signers. Junk built on a floor that was then lost
  is admitted again when that certificate is made again. Events of a new epoch on a disk whose ledger is still in the old one
  wait. A crash while beginning a segment keeps the newest own event. A crash during a restoration leaves no state rather
  than a wrong one.
- **The gate.** The bound of H + 1 survives a seam: whoever signed an epoch's last block claims a later round, so a node
  without its disk cannot be let into the next epoch unasked.
- **Vouches.** They name hashes and an epoch, only a node's own check makes one, a trusted event's fork proofs are still
  checked, and nothing of them outlasts an epoch or a restart.
- **Framing.** Parcels are screened, a fork proof of another epoch is ignored, and every rival's signature was checked.
- **Shares** that cancel, keys that cancel, points outside the group: halving still ends at a liar.
- **Halting on input.** Extreme slots, heights, epochs and piece numbers; every operation with extreme numbers.
- **Threads.** Certificates overtake rounds only for applied blocks; results for a state that was given up come before the
  news of the new one; a cancelled signature check is done again.

## Not fixed, and not tested

- A faked round trip still makes a liar the first choice for parcels and for the first two pulls of an event. That costs time.
  (Mended since: [160](160-name-only-what-came-in-turn.md).)
- A liar may send forged blocks far ahead. They are held until their turn, and meanwhile slow catching up to one request at a time.
- A liar may hand on parcels of old, well-signed actions, which honest nodes then carry.
- Snapshots come only from seats of the roster that a node's ledger knows ([RECOVERY.md](../../docs/ARCHITECTURE.md#catching-up), Limits).
- If a node halts while its replica waits on 128 MiB of unwritten log, the supervisor's restart waits for ever.
  (Mended since: `HaltTest`.)
