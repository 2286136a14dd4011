# 403. The hashes alone, and three heuristics less

Figures are simulated, with the fixed client: `sim --scenario NAME --nodes 300 --peak-seconds 10`, one seed, p50 / p99 in ms.

## The stall of [383](383-what-twenty-thousand-seeds-found.md)

A bare event that named a forker's slot was pulled again, payload and all. Now a node that holds it bare asks only for its parents' hashes (`c37e42a8`).
`liars` went from 11,796 / 15,532 to 2,884 / 5,964, and each event is asked for about once.

Asking only for the forkers' hashes would make the answer ten times smaller still. But it cannot be checked until all the other parents are there, so a liar could send a node after events that do not exist.
A byte of each parent's hash in every event would cost a tenth of the bytes for ever, and 99 forkers would still defeat it half of the time. Neither was built.

## What the repair of [402](402-near-peers-repair-a-lost-packet.md) made needless

Each heuristic was switched off, first at 31 nodes with eight seeds, and then in groups at 300. The switches are in `38a5f9b2`.

| Without | Scenario | With, and without | |
|---|---|---|---|
| a penalty for building on an event that others had to pull | `hoard`, p99 | 4,981; **2,408** | deleted |
| | `fork-bomb` | 1,384 / 4,080; 1,171 / 3,604 | |
| guessing which fork a bare event means | `liars` and `fork` at 31 | no difference | deleted |
| counting mismatches before foreseeing the next | `liars` with a peak of 30 s, p99 | 3,785; 5,865 | deleted, and brought back |
| cutting the link's estimate when own events are late | `weak-uplink`, p99 | 7,274; 7,242 | deleted |
| keeping the next epoch's early events | `liars`, p50 | 2,441; 2,834 | kept |
| pulling a hoarded chain at once | `hoard`, p99 | 2,408; 2,933 | kept |
| passing certificates on | `third-down`, certifying | 190; 250 | kept |
| relays | `withhold`, p50 | 2,294; 3,932 | kept |
| telling a peer of a fork that it builds on | `fork-bomb`, p99 | 3,604; 3,424 | kept, though no scenario needs it: a liar could otherwise have an unaware node shunned |

**The count of mismatches was a wrong guess.** It made no difference at 31 nodes, nor in `fork-bomb` at 300, and with a peak of 10 s `liars` swings too much to tell. With 30 s, main then had 9,765.
Fork bombers show everybody one chain, so events that name it do match, and asking for all their hashes filled the links. It came back in `29ceb72b`.

Printing whom a node leaves out showed 30 honest creators among the suspects after forks begin, for having sponsored a branch. Forgiving one fork of each slot gave `liars` 2,769 and 2,638 with the library,
against 3,080 and 2,425: nothing. It was not committed. Nor did a longer delay before pulling help.

The penalty in the first row was worse than useless. An honest node cannot know that a liar has shown an event to it alone, so the penalty let each liar have one honest node shunned.
Seed 11010787 found that such a node then carried its members' actions for ever, in events that nobody ordered. Whatever the cause, a node whose events are not ordered now forwards instead (`ShunnedNodeTest`).

## A stall of two minutes

In seed 11024508 (at `8f05f4fa`) a needed node lacked the parents' hashes of one honest event. A liar had been first to send that event, and had filled its own window with junk.
Two things were wrong, and mending either was enough. Those who held descendants were not passed down to a request that was opened late. And a request that never got its turn never counted a try, so it was never put to anyone else.
Each has a unit test that fails without it. The seed itself shifts with every change.

## A stall for good

In seed 11078872, with the library's client, a hoarder signed no blocks, and two honest nodes decided 30 rounds with it while the third was cut off. That one then had to pull a chain of a thousand events.
To it they were all undecided, so the slowdown stretched every budget that could pay for them, and no certificate could come without it.
Now an unforked event that more creators need than can be lying is sponsored at the full pace. An honest node has paid for it already, so the bound on memory is that node's.
