# A newcomer says that it is new

**The problem.** Roster changes had run only in the ledger's own tests. `OperatorsTest` runs the operators' commands on whole
nodes, and its first run stopped for good. Two nodes were admitted to four before either had started. Four of six are no
supermajority, and a node with an empty disk signs nothing until the others have moved on without it. Nothing could end that, not
even removing them, which needs the order.

**Options.** Only the last was built.

- Refuse a change that leaves too few old nodes. The ledger cannot know who is running: 4 to 5, and then 5 to 6, are each harmless.
- Let a node infer that its key is new, from its admission in the present epoch. It may have signed in that epoch and then lost its
  disk, and would fork itself.
- Take the operator's word, as at the founding.

**The choice.** `commons coop configure --newcomer` marks the empty folder as `--founder` does, and the mark goes with the first
event. It is refused for a key that is in the genesis. An operator who forgot it can stop the node, remove its data folder and say
it then, as long as the node has signed nothing.

**Also found.** A removed node went on serving reads, proved but ever older, since losing one's peers is normally no reason to stop.
One that has lost its seat as well now stops serving.

**Old rosters.** An empty disk knows only the genesis's keys, and hung up on peers that had changed theirs. The test ends with that case.
