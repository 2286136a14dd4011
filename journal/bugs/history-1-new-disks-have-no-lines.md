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
- **Whoever has cost least is answered first.** A tester worked out that 99 liars, taking turns with the dearest questions, would keep an honest one waiting for minutes (`SyncServerTest.aCrowdThatAsksForDearChains...`, seen to fail before).

**If no peer has the lines,** which takes disks that are replaced before the last node is back, nothing else waits for them. The node has the blocks, answers, and says what it lacks. An archive that has no gap writes the lines from the blocks,
and once the blocks are released, by archives or a vote, the node is back. It does not give up by itself, since it would then be called back with less than it owes.

**Another way** is a hash of those chains in every header. Any block's lines could then be checked alone, with no table. But every receipt would be 32 bytes longer, and every block dearer, for the sake of a rare return.

**Tests.** In `SnapshotTest`, `aLedgerThatFellBehindHasEveryLine...` and `aNewDiskHasTheLinesAboveWhatIsReleased` were expected failures. New are `noChainsButTheTrueOnesGiveLines`, `aSnapshotMayComeWhileLinesAreWritten...`, `linesThatNoPeerHas...`,
`aPeerIsNotMadeToReadMoreThanOneStretch` and `ComingBackTest.linesThatNoPeerGivesTogether...`; they use the new message, so they could not be run before. `RecoveryTest.aNodeIsNotBackUntil...` withholds the chains too.
Each was later seen to fail with its part of the fix taken out: the check of the chains, the table for each gap, the stop at the released height, the bound on a stretch, the asking block by block, and the lines' part in being back.
So was `ComingBackTest.everyDiskIsReplacedInTurn...`, with no gap noted.
The simulator's final audit follows every account's chain on every honest node, down to what is released, and its liars forge the answers. Its stand-ins fetch 74 bytes for each action.

**Rerun.** The tester's trial (seed 18025) gets all 20 statements and all 20 actions by number. A later tester's case passes too, in which each new disk follows some blocks before it takes a snapshot.

**Cost.** A new message, and two tables. A snapshot's return copies up to 45 bytes for each account, which are dropped afterwards as far as that is cheap. The node fetches 37 bytes for each account in each stretch, one stretch at a time, and reads each skipped block once more.
Liars can keep half a core of a node busy with such questions.

## Every disk in turn, twice

Four real nodes at 200 moves a second, with posts, on eight cores of a crowded machine. Each disk was replaced as soon as `/ready` said 200 for the last. Each trial kept all 32 rows, and its archives passed `audit`.
Run them as `outside.js run --nodes 4 --rate 200 --trial recall,NAME,posts`, with `--seconds` 30, 30 and 45.

| Trial and seed | A new disk answers after | and is back after | Blocks skipped | From its peers |
|---|---|---|---|---|
| `twice`, 30001: no archive until the end | 4 to 8 s | 6 to 15 s | 750 to 2,000 | 4.0 to 9.6 MB |
| `twice-with-a-vote`, 30009: the four disks after the vote | 4 to 5 s | 4 to 6 s | 40 to 330 | 1.2 to 2.9 MB |
| `twice-with-archives`, 30013: pruning, three archives, one on S3Proxy, one destroyed | 7 to 11 s | 7 to 13 s | 70 to 260 | 1.4 to 2.7 MB |

The last has no figures of its first run, which the trial itself broke off by searching the destroyed archive. The bytes include the snapshot, the posts and the gossip meanwhile. In the first trial the lines took the last 0.4 to 1.3 s, for 23,000 to 56,000 positions.

So a return costs the state, and all that is not released: 122 bytes for each action, at most 74 more for its chains, and the posts. By arithmetic, twelve unreleased hours at 8,000 actions a second are 42 GB of blocks, and 42,000 stretches: hours, at one round trip and some tenths of a second each.
Nothing of that size was run, and nor was the copying of two million chains.
