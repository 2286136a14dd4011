# Spot checks of what is taken on trust

**The problem.** A node takes an event's signatures on the word of f + 1 vouchers. Within the fault bound that is as good as a check. Just beyond it,
a third can spend from any account, and every honest node certifies the theft without noticing. With every node checking everything, a third could
only stop or split the network. SECURITY.md did not say so.

**What is sampled.** Each action by itself, with a chance of 1%, on dice seeded for each event from `SecureRandom`. Whole events would cost the same on
average and give a single forgery the same chance, but a thief could then put a thousand forgeries in one event at no further risk. A sample taken from the
event's hash would be reproducible in the simulator, and could be ground for. The cost is arithmetic, not measured: at 300 nodes the median node checks 41% of all
signatures, and now 41.6%.

**What a node does at a bad one.** Three choices:

| | Why not, or why |
|---|---|
| alert, and go on | It would knowingly sign a block that holds a theft. |
| reject the action, and check everything from then on | It makes another block than the nodes that did not sample it, and so halts at the next certificate anyway, for a reason ("diverged") that blames its own disk. |
| reject the action, and halt with the action's name | Chosen. It is what a node does at any other sign that the bound is broken, and adds no mode. |

Fewer than a third cannot use this to halt anyone: among f + 1 vouchers one is honest, and has checked those very bytes. The mutants
`vouched-for-by-a-third` and `vouch-for-any-fork` guard that. A node's own events are not sampled, since it checked them as they came in.

**Found on the way.** A node with `checking = all` sent no vouches, but still counted those of others, and f + 1 of them called off its own check. It now ignores them.

**Left open.** The forged block may still be certified by the nodes that did not sample it, and a halted node that is restarted catches up with it. The
alarm is for people to act on. Nodes do not pass the forgery on to one another, which would let every honest node halt before it signs.
