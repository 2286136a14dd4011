# history-1: disks that were replaced in turn took every statement off the nodes

Found by a tester. It is what was left of promises-2, and the root of archive-1 and history-2.

**How it showed.** With no archive running, each of four disks was replaced once the last node was back. Then no node gave any of 20 statements, or of 20 actions by number. By position all came.

**Cause.** `SkippedBlocks` saved the blocks that a snapshot skipped, and their receipts, but wrote no lines. A line hangs from its account's chain, and the snapshot has only the chains at the gap's end.

**The first fix** (2f60839e) went forward from the genesis, where every chain is empty. It did nothing for a node that had only fallen behind, or once anything was released. It is gone.

**Fix.** The lines are written backward, once the node has the blocks (`SkippedLines`, `LineStretch`, `LineFiller`).

1. With a snapshot's checkpoint the ledger saves the gap, and a table of the certified chains that have moved in it. They are copied from the loaded state, which has been checked, so a wrong record on the disk cannot make every peer seem to lie.
2. For the gap's last stretch, of up to 1,024 blocks and 8,192 actions, it asks a peer where those blocks' accounts stood before them (`AskChains`).
3. It writes the lines from there. If they lead to the table's chains, the answer is true, and goes into the table, in one write with the lines. If not, the peer has lied, and another is asked.
4. It stops at its own lines, or at the released height, wherever that is by then. It syncs, and only then is back.

What was changed in the design as it was first written down:

- **A stretch, not a block, for each question.** An account is then named once for all of them, and the stretch is one volume of lines.
- **But block by block after 15 s.** Each peer may lack another part of a stretch, and be waiting for this node in turn. Every single block has honest nodes that applied it.
- **A table for each gap.** With one, a second snapshot would have had the node go over all its finished work again.
- **A thread of its own for the answers, which rests as long as it works.** A short answer can take long to find, so the link does not bound what liars can ask for.

**If no peer has the lines,** which takes disks that are replaced before the last node is back, nothing else waits for them. The node has the blocks, answers, and says what it lacks. An archive that has no gap writes the lines from the blocks,
and once the blocks are released, by archives or a vote, the node is back. It does not give up by itself, since it would then be called back with less than it owes.

**Another way** is a hash of those chains in every header. Any block's lines could then be checked alone, with no table. But every receipt would be 32 bytes longer, and every block dearer, for the sake of a rare return.

**Tests.** In `SnapshotTest`, `aLedgerThatFellBehindHasEveryLine...` and `aNewDiskHasTheLinesAboveWhatIsReleased` were expected failures. New are `noChainsButTheTrueOnesGiveLines`, `aSnapshotMayComeWhileLinesAreWritten...`, `linesThatNoPeerHas...`,
`aPeerIsNotMadeToReadMoreThanOneStretch` and `ComingBackTest.linesThatNoPeerGivesTogether...`; they use the new message, so they could not be run before. `RecoveryTest.aNodeIsNotBackUntil...` withholds the chains too.
The simulator's final audit follows every account's chain on every honest node, down to what is released, and its liars forge the answers. Its stand-ins fetch 74 bytes for each action.

**Cost.** A new message, and two tables. A snapshot's return copies up to 45 bytes for each account, which are dropped afterwards as far as that is cheap. The node fetches 37 bytes for each account in each stretch, one stretch at a time, and reads each skipped block once more.
Liars can keep half a core of a node busy with such questions.
