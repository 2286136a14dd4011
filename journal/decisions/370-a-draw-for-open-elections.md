# A draw for open elections

**The problem.** Liars can keep an election open by timing their own events, with no hold on any honest link. Before this change,
33 liars of 100 in lock step (`TimingLiars`) left round 0 undecided after 200 rounds, with 40,100 events held. The coin cannot help: of 67 or 201
honest coins about half fall each way, and the liars, who sign last, side with the minority. SECURITY.md had said that this takes control of every delay.

| Option | Why not, or how it did |
|---|---|
| the coin alone | never ends; kept as the control in `DrawTest` |
| a public bit for each round | liars know it before they tip the vote |
| a draw with the winner known in advance, H(epoch, round, creator) | an earlier experiment ended all runs with it, and none of 20 once the liars could also delay that one node |
| a threshold coin | beats every enemy, but needs a key ceremony for each roster |
| **a draw with hidden tickets** | chosen |

Only the first and last were built here.

| Voting round in which round 0 was decided | Runs | Least | Mean | Most |
|---|---|---|---|---|
| 33 liars of 100 | 20 | 6 | 7.1 | 16 |
| 99 liars of 300 | 200 | 6 | 7.95 | 29 |

`./commons test -pl hashgraph -am -Dtest=DrawTest -DexcludedGroups=none` prints these. The liars see the honest tickets before they vote, and spoil every draw that one of them wins; the test
demands that each run ends within three rounds of the first draw that an honest node wins, and not before. It runs the ordering rule alone, with stand-ins for the signatures.

**On real nodes** no election lasts five voting rounds unless it is attacked, so one run used a build with the draws moved to the third and sixth:
`./commons bench workloads/crashes.json --nodes 7 --wan --rate-factor 0.01 --member-factor 0.005 --time-factor 0.5 --state-gb 0.001`. It held 15 draws. The nodes
checked 105 tickets with real keys, found all genuine, and kept every promise.

**Choices on the way.**

- *The ticket is in the event's header,* not folded into the parents' hash, where it would have left the format of evidence alone. It costs a byte an event, and a reader can see it.
- *It signs the roster's hash, not only the epoch.* Otherwise each liar could search for a block key whose tickets win a few rounds of a coming epoch, and 99 of them could line
  up hundreds of draws. Now any new key changes everybody's tickets, so the search can be made once, not once for each liar. It can still buy a handful of draws.
- *Tickets are checked in the draw, not at admission.* So an event's validity does not change, and an election that ends on time checks none. Liars can claim low tickets and cost each node
  one pairing for each of their witnesses in each draw.
- *A creator sends a ticket in every witness once its oldest election is four rounds old,* not only just before that election's draws: the elections behind it may be open too.
- *The rounds that draw are part of `Rules`.* Random graphs and seeds draw in the third voting round, or they would hardly ever get there, and the comparison with the paper has none.

**A test of its own for the draw that wrongly decides.** It needs a liar's private witness that counts a bare supermajority while the winner votes the other way.
`DrawTest` builds that, and `lab/mutants/deciding-in-a-draw` shows that it notices.
