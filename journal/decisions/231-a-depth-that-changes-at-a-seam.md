# 231. A depth that changes at a seam

The depth now follows the roster's size, and the random seeds keep one depth for a whole run. `DepthAtASeamTest` changes it from 2 to 24
and from 24 to 2, with events that are stale at one and ordered at the other, and cuts all power before, amid and after the nodes'
crossing. It found no fault in the node, and it catches `lab/mutants/depth-of-the-first-roster.patch`.

**A suspicion that was not borne out.** A node no longer pulls events once one honest peer is the depth ahead of it. Liars can give their
shares to that one peer alone, claim every block and serve none; the rest then hold the events that the node needs, and it does not ask.
This was tried with a script that was not kept: 31 nodes, depth 8, 10 such liars, and one node down from second 4 to 7.

| Seeds 1 to 4: the second in which all 31 first signed again | | | | |
|---|---|---|---|---|
| as it is | 13 | 11 | 12 | 13 |
| if it also pulls after a second without a certificate | 11 | 11 | 11 | 11 |

No run stalled, so the rule was left simple. What seems to cost most in both is that certificates are asked of the liars first, 2 s each:
in the worst of these runs a node was 30 blocks behind. That was not tried with 99 liars.
