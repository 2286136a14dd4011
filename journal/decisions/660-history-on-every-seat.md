# 660: history on every seat, as built

[535](535-a-design-for-history-on-every-seat.md) was a design from reading the code. This is where the built one differs, and why. Figures are arithmetic unless they say otherwise.

## What 535 missed

**No two seats have the same certificate.** Each adds up the first supermajority of shares that reaches it. A forger's evidence can differ too. So blocks as stored are not the same bytes everywhere.

| Option | |
|---|---|
| Agree on one certificate through the order | The ledger would check a pairing for each block, or trust a liar's |
| One seat supplies a period's certificates, in turns | Every seat checks all again, 3% of a core, and liars cost a timeout each |
| Prove old blocks by a path to a later one | Changes every client's receipt |
| Each seat keeps its own, beside its shard | Chosen. 135 bytes a block: 64 GB a year at 15 blocks a second |

Sharing them out gains little: 199 of 300 would have to keep each. The price is in repair, which checks every certificate that it takes from a peer: about eight days of a core for a year of blocks.
A sample will not do, since a liar's few false ones would spread from disk to disk.

That also ruled out coding the archive's own objects, whose pages carry a proof against whichever block the archive happened to ask at.

**A block without a position used never to change the state.** Holds must count in a quiet network too, and a position for each would show in every feed. So such a block may now change the two tables of periods,
and nothing else. What members can read, such as a release or a lost text, waits for a position. Two checkers compared the roots of empty blocks, and cannot any more;
`aBlockWithoutAPositionChangesNothingThatAMemberCanRead` compares every other table instead.

## One mechanism: the edition

An erasure, a change of roster, a stuck seal and a rescue all open a new *edition* of a period, which is sealed like the first.

- An edition leaves out the texts that were erased when it opened. The state lists those erased since, so all seats code the same bytes. 535 kept such bodies on the disk until the seal. Memory is enough, and leaves the ledger's deleting as it was: a seat that restarts takes its shard from the others.
- Stripes of posts are one row at 300 seats, and files are named by their contents. So an erasure fetches 400 KB and rewrites one file. No hash of an old cell stays, from which a guess could be tested.
- The code is linear, so each seat could patch its parity from the erased bytes alone. But the new root needs all 300 new cells, so it saves nothing.
- A seat's claim may also be that it lacks some texts ([661](661-a-text-that-nobody-has.md)).

## Periods grow with the history

A period is an eighth of the height, from 32 blocks to 1,024. So every seed and every test on real nodes seals, repairs and erases, and there is no setting that tests alone would use.

Lines have periods of their own. Cut with the blocks, a member's month would take some 3,000 round trips, and a line 56 bytes instead of 22. Their groups are cut by the lines alone, since checkpoints differ from node to node.

## The protocols for gaps stay

535 hoped that a seat which skipped blocks could wait for the seal and take its shard. But different blocks of one period have different honest signers. With four seats, A may have the first half, B the second, and the liar withhold:
one honest seat has it all, and nothing seals. Snapshots only at the ends of periods would mend that for blocks. For lines it would mean a snapshot every three hours, or an early cut at each return, and with 300 seats
those would cut lines into minutes. So what is not yet released is still copied whole, as before.

## Left out

- Old periods are not folded. A record has about 110 bytes: 50 MB a year.
- Keys are not dropped from coded blocks, which would save 96 GB a year.
