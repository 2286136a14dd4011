# Which history wins after a rescue

**The problem.** A node or a client may know one end of an epoch, and be shown a restart in its place. Both are soundly certified. A client that had merely seen blocks which were given up was stuck too: it asked
for a position that no node had, and a refusal told it nothing.

| Rule | What is wrong with it |
|---|---|
| A restart always wins | The keys of any past roster could certify one, and have every node set its ledger aside |
| Only with a hash from the operators | Every member would have to type it |
| The restart's signers include an honest key of my newest roster | A restart that a second rescue gave up has that too. Keys that retire later can add blocks to it |
| The branch is shown to be in use, by keys of my newest roster | Chosen |

**A node** has links, so it asks for the present: more holders of its roster's keys than can be lying must name an epoch of the other branch. To leave one restart for another takes a supermajority, since one honest late disk
and the liars could otherwise pull sound nodes onto the lost one. It then fetches that epoch's lineage, going back 4, 8, 16 epochs until the chain fits (`RivalSearch`).
Before, a node in any epoch but the first served after one more block, which a liar could supply. Now it waits for a supermajority to name its id, which costs no block.

**A client** cannot authenticate a node, so it asks for one block from after the restart with an honest signer. If it holds a restart itself, that block must be later than all it has seen. The hash from the operators remains for a client whose roster has mostly retired.

**A position counts on a branch.** To lower it at any restart would let a liar take every client back to an old rescue for ever. So a bookmark has the last restart's id beside the position, and only later restarts lower it.
A bare position has no branch, and is never lowered, unless version 1 kept it: every restart into a later version then came after it.

**Votes to release** that were given up could be sent again, and then dropped what had been ordered since. Such a vote now names the last restart. Having a restart skip some proposals' numbers would need no new format,
but a lying operator can run the numbers up beforehand. Other votes can still be sent again, like any lost action, since they do just what was decided.

**A feed** resumed after its last position, and so would skip what the new branch had put at or below that. It now goes back to just before the restart.

**The greeting** has one id, not all. A node that lacks it sends every change again, which any client may ask for anyway. We first decided that when the connection opened. A running archive then never heard of
a restart that its node came by later, so it is decided when the node first has one.

**The event log** of an epoch that was given up is set aside too. It would keep the node waiting for its ledger to get there, and could never be trimmed.

**Found on the way.** A request that began while `LedgerClient` was closing could stay open for ever. That is by reading, after an archive's test had once hung for three minutes.

**Left open.** A restart that a supermajority has signed is final. If the operators go on from a late disk all the same, a liar who assembles it, and one node that it lures there, can make the others give up their epoch.
If the clocks of a branch that was given up ran ahead, a client that holds its restart needs the operators' hash.
