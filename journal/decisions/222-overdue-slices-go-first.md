# 222. Overdue slices go first

**The problem,** found while writing the first liar for `Slices`. All peers share 64 MiB for slices that cannot be checked yet, and
whoever held most lost it. But a peer that was once asked and never ends its answer may go on sending. 99 such liars can fill the room
with two thirds of a megabyte each. An honest block of two megabytes is then always the largest: it is dropped halfway, its hash fails,
and its donor is shunned. A node that needed such blocks would not have caught up. It takes over 32 liars, more than any seed has.

| Option | |
|---|---|
| Take no slices once an answer is overdue | Not built. Late answers are how a thin link catches up. |
| An equal part of the room for each peer | Not built. Among 300 it is a tenth of a block. |
| **Drop overdue answers first, and then the largest** | Nine or so are awaited at a time, which leaves each about 7 MiB. |

One peer now also holds no more than the 16 MiB that an honest one would slice. `SlicesTest` has the 99 liars, against the class alone.
`JunkSlicesTest` has two in a simulated network, and found nothing more. An honest answer that is itself overdue can still be crowded out.
