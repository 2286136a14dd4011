# Two checks that did not know the world they judged

A sweep from seed 1,000,000 failed three times early on. Each run was traced message by message. The node was right in all three,
and was not changed.

**1006221, P5.** Nodes 0, 1, 5 and 6 of seven reached round 2 while the rest seemed down or cut off. But node 2 had a twin, which
outlives a crash of its original and has a wire of its own to node 1's twin. Its witness of round 1 went that way to node 5, so five
seats truly were together. `Stalls` had been told only of the network's links; `World.groups` now adds the twins' wires, while both
ends are awake. Killing a twin with its original was the other option. It would have changed the run, and weakened the attack.

**1005433 and 1021062, P6.** A node on an undeclared old disk signed a slot again in a standstill, which is the
[documented exception](../../docs/GUARANTEES.md#limits). The first guess was that a peer held the event but was cut off.
That was wrong: all six peers answered, and none had anything newer. Those that once had it had lost it, unsynced, with their power,
and the check still counted whatever a peer had ever logged.

Forgetting at a restart would have passed both seeds. But the excuse also differed from the documents in two other ways, so it now
goes by what the node was told (`Hearsay`):

| The forked slot | Before | Now |
|---|---|---|
| was lost by all who had it | broken | excused |
| is held only by running peers that have not answered since the start | broken | excused |
| is held by a running peer that answered | broken | broken |
| is held by no running peer, but some message named an own event that the disk lacks | excused | broken |
| is held by no running peer, but the node did not wait 2 s after a supermajority's answers | excused | broken |

So it excuses more in the first two rows, where the node can know nothing, and less in the last two. `ComingBackTest` scripts the second
row. Two new planted bugs, `newer-own-event-ignored` and `standstill-not-waited-out`, show that a faulty `Gate` is not excused.

**A later failure was the node's: 1080176, P6.** With `maxOtherParents` at 1, an event names the tip that was named longest ago. Two
nodes that had lost their disks signed nothing behind their gates, so each chose the other's old tip every time, and never drafted an
event of a safe round. Until its gate is passed, a node now names every tip. A real node always did: only simulations set that limit.
