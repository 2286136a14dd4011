# One step and one judge a round

**The problem.** On 300 real nodes an event took 891 ms at the median, and 1,397 at p99, from being made to being ordered. A round took two steps, and was decided only when all 300 witnesses had a verdict,
so every straggler counted: 14% of the elections were late. A throwaway rule with one step and one judge a round took 439 / 667 ms on the same machines, with cheaper signatures.
A review then broke parts of it. [ORDER.md](../../docs/ORDER.md) has the rule that was built, and [611](611-the-beat-of-one-step-rounds.md) its waits.

## Who is the judge

| Option | Finding | |
|---|---|---|
| A favourite from a pool of reliable seats, stated in each event and waited for | Modelled p50 / p99 of 512 / 628 ms. Three liars that left out honest parents supplied 274 judges of 274. And an awaited favourite is a leader | no |
| The source with the lowest hidden ticket | Modelled at 552 / 678. Liars judge their third | **built** |

A draw of one round let two camps go 600 rounds without a decision, against an enemy that read nothing. So a draw takes two, and `NoLeaderTest` shows both.

## What a source is

The throwaway kept the old *endorse*: several events a round, parents of the same round, and witnesses inherited through them. That took 21 µs an event at 300 seats, against 50 to 72 for the old rule.
With one step a round no second event helps, so sources are now simply the parents of the round before. Then:

- Whether an event earns its round follows from its parents' names. It is the same at every floor, so no event is parked for its round.
- Safety no longer needs a self-parent, only one event in a round.
- Nothing is left to compute once for many simulated nodes, so `Memo` and the views went.

The price is that a node cannot enter a round just by naming a peer that is in it. It borrows that peer's sources instead (`ParentChoice`).

## Which tickets are checked

A check takes 1.1 ms. The plan was to check only a ticket that would win. None of the ways to do that held, by arithmetic:

| Option | What 99 liars can cost |
|---|---|
| A forged ticket counts as none, and each voter's lowest is checked | 99 forged ones a round, and more with forks. Or no forgery at all: liar k leaves out the k lowest sources, and 99 *genuine* tickets need a check in every round |
| The same, but only when a decision depends on the voter | As much once they keep an election open, and votes need a third value, "unknown" |
| An event is invalid if its lowest source's ticket is forged | The 99 genuine ones still. And it cannot be checked at the floor, so an honest sender could be blamed |
| **A ticket under a threshold is checked on arrival, like a signature** | Nothing by choice of parents. A forgery is its sender's offence: about ten checks a second in all |

The last costs four checks a round where the first cost one or two when nobody lied: 0.05 of a core. The graph and a rescue check none, since safety never needed tickets.
With the threshold at four a round, no ticket is low in 1.8% of the rounds, and liars can take those. At eight it would be 0.03%, for twice the work.
Tickets above the threshold are sent all the same, for 1.2 Mbit/s. Otherwise a packet's length would tell the winner to an enemy that reads nothing.

## Time

| Option | |
|---|---|
| The median of the judge's sources | A lying judge takes 99 liars and two fast honest clocks among its 201, and the ledger's time never comes back |
| The 100th lowest of them | Three fast clocks do the same |
| The 151st highest | Liars with slow clocks stop the time whenever fewer than 151 honest events are sources, and clients then refuse answers as old |
| **The median of every creator's newest ordered clock, over four rounds** | A judge can only delay a clock by a step. Half of the roster must be wrong |

## Sequence

Mixing the judge's hash into ties let it put a chosen event first after some 233 tries. Ranks now follow from the slot. Salting them with the judge's ticket would hide them beforehand, but gives liars a choice
among their tickets, and a gang can put a copy into each of its slots anyway. The judge's own event waits for the next judge. That costs one event in n a step, and keeps actions out of round 0, which has no time.
A slot is put out once, since a round of forks could otherwise make a block of hundreds of megabytes.

## Not built

Deciding on first votes alone is safe only with 299 of 300, which is waiting for the slowest. It would save a step among four nodes.

## Tests that went

The comparisons with the paper and with Hiero, the coin's tests, `LostSelfParentTest` and `AncientParentLadderTest`, and the hoards that were chains within one round: none of those graphs is valid any more.
`QuorumMonitor` now counts a round that a liar began beside its replica, which was a false alarm once a round took one step.
