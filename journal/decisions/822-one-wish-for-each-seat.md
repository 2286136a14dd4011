# 822. One wish for each seat

A node set its rounds by the middle third of the last 15 wishes, which came in echoes. Liars could send theirs together ([705](../bugs/705-one-liar-set-the-beat.md)).
They did not even need to: of 15 random peers more than five are liars 38% of the time. By arithmetic that made rounds 14 ms longer on average, and the wait 55.

| Option | |
|---|---|
| A wish keeps the place of its turn | Ends the bunching, and not the bad luck |
| The middle three of 25 | Liars still have a say 9% of the time, and the beat follows a change half a second later |
| Believe a wish only near the node's own | A node with room would step before a busy majority |
| **The wish rides in every share** | One or two bytes. Each seat's is at most a round old |

The node's own wish stands in for seats that have been silent for 2 s, so liars are always under a third of the count. It goes by the middle fifth. The turns for wishes went.

Liars can still move the beat within what honest nodes want, and the far sites want more. Among 19 simulated nodes, six that asked for a minute had 60 rounds in five seconds, against 68.
`InsistentLiarTest` now repeats its wish in shares, 250 times a second, with the same limit.
