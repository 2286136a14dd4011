# Name only what came in turn

**The problem.** With a third lying and suspension off, `fork-bomb` made a round a second and `hoard` less, and neither had been
run to its end. Counters printed for each simulated second, and for a stuck event the path of orphans down to the missing one,
showed that memory was bounded and time was not. With no node to spare, one honest node that is stuck stops the round.

| Cause | Seen as | Mended by |
|---|---|---|
| The fronts' gaps used up `Repair`'s visits, so a lost packet's event was not pulled | as few as 1.3 pulls a second, against 13 before the lie; a round of 4 s | a gap that only shunned peers want is pulled slowly, and woken when another wants it |
| An honest node named a chain that only it held | all others pull it, a round trip for each round of the chain | `Pushes`: a creator misses a turn for each event that it did not push in order and at its pace |
| A fork that paid for itself also sponsored the forks behind it | fronts named, and free of debt | whoever wanted an event first is blamed for all behind it |
| A front with a stale tip counted towards the supermajority, so an honest sponsor was not pardoned | a round of 2.7 s with nothing missing | only tips that can help the round count; after 2 s all of those are named |
| A node near a front had a fork in a slot before the forker's public event came, and dropped that | about 22 of 201 nodes 2 s behind, pulling each event whole | the pushed event is kept, and is the first guess for a bare sketch |

Not naming a tip is nearly free: if the event is sound and others have it, they name it. That is why the rule can be so quick to suspect.

| Run, simulated, seed 1 | Before (`425c2b1`) | After |
|---|---|---|
| `fork-bomb --no-suspension --peak-seconds 8`, 300 nodes | p99 9,287 ms, 1.0 rounds a second | p99 3,647 ms over the full 30 s (`9f8bb9e`, which also has a depth of 24) |
| `hoard --nodes 61 --peak-seconds 10` | about one round a second; stopped at second 14 | 3.25 rounds a second (8 s, at a twentieth of the rate) |
| `LiarsTest`'s flood of orphans, against a bound of twice the healthy run | 2% below it | 2,317 events against 1,977 healthy |

The flood is cheaper because an event costs four times as much if it claims a round far ahead of the graph, and of all that more
than a third have claimed. Retries were merged in the same hour, so not all of the gain in waits is from this.

## What failed

None of these was committed.

- **Counting bursts as events are admitted,** not as they arrive. A node that was blocked admits everyone's in a burst, so honest
  creators ran up more debt than hoarders, and the pardon chose the hoarders: still one round a second.
- **Trusting whatever comes from its creator.** A hoarder answers pulls itself, and an answer looks like a push.
- **Using the same test for naming and for choosing carriers.** A lost packet can then make nodes disagree about who is fit. The test
  of merged retries failed with it (895 items carried, 878 allowed) and passes without (871). `Tips.isHeeded` overlooks petty debts.

Argued and not built: dropping a shunned peer's orphans, or never pulling for them. An honest node with a hole in its chain might
never have come back. Also argued: liars could silence a creator by passing on its events faster than it pushes them, so a push
that comes in turn, as a duplicate, cancels the debt. `OvertakenPushTest` plays that attack: 336 events go stale without the rule, and none with it.

**My wrong guess** was that the links were full. They were, but only once the rounds had stalled. Forkers are no longer pushed to,
which costs nothing; whether it helped was not measured apart.

## Two small things

A liar could guess when a status would be sent and echo it early, to pass for the nearest peer. Statuses now carry a random token.
A liar that really is near and leaves a pull unanswered counts as far for 10 s.

Pushing to the farthest peers first put 99 slow nodes ahead of the 201 that the round waits for. Those that lag now go last.

## What is left

A liar that pushes in turn, but to few, is still named by those few, and costs the rest a pull or a relay. The start of a fork
bomb still takes one round of about a second. Vouches that name a forked slot are void, so more signatures are checked late.
