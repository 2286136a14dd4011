# Mutants that do not rot

**The problem.** A mutant was a patch, and CI only checked that it still applied. `ghosts-awaited-for-ever` applied, and its test had stopped failing: a later
defence left the haunted event unnamed, so nobody depended on it. And four safety checks could be taken out together with every test and 1,000 seeds still passing.
Running the patches meant a copy of the tree and a Maven build for each, one after the other, and any edit within three lines made one stale.

| Option | |
|---|---|
| patches with less context | They still break when a file moves or a line is wrapped. |
| PIT | It has its use in finding gaps, but its mutants are mechanical, and each would need the slow simulated tests. Ours are bugs that the design could really have had. |
| a switch in the product's code for each | The bugs would ship. |
| a class, a text that is matched without white space, and its replacement | Chosen. It goes stale only when that very text changes, and then someone should look. |

The runner compiles only the changed file (and those that copy its constants), puts it first on the class path, and stops at the first failing test. Each test also
runs once without a mutant. A crash, a hang or a failure to link is not a catch.

**Time.** The first whole run, 42 mutants on 16 busy cores, was stopped after 4 min 45 s, with only one control still running: `hashgraph/*Test` took in the long sweeps. Each
of those mutants now names one method. The rest had taken 4 to 92 s each.

**Why the four had survived,** and what their tests had to do:

| Mutant | Why no seed saw it | The attack |
|---|---|---|
| `epoch-change-uncertified` | The false donor only ever answered with no changes. | A header and a roster that fit each other, under the true header's certificate. The node then never verifies a true block again. |
| `snapshot-uncertified` | f + 1 peers must offer the header, so the state is right. Only the certificate is not, and nobody looked at it afterwards. | The true header with a bad certificate, from the first peer. The test looks at what the node then holds. |
| `event-without-self-parent` | It needs a floor exactly one round above the node's newest event, and nothing checked the rule. | Blocks and no events until then, and then only the floor's witnesses. `Conduct` now checks the rule in every run. |
| `vouch-for-any-fork` | Forkers did not forge, and forgers did not fork. | A good event for the node that checks it, and a forged fork for one that trusts. |

**Wrong guesses.** Given all the events of the floor, the node's draft was two rounds on and sound, so the mutant survived. The first victim of the forged fork was the
liar's neighbour on the ring, which is the one that checks, so nobody vouched. Each test therefore also asserts that its attack reached the node. The ghost now poses as the
liar's own self-parent, which costs it nothing, and the test demands that the nodes which waited admit the event.

**It paid at once.** After the replica's fetching was rewritten, every mutant could still be planted, and two were no longer caught. The ladder of `RelicLadderTest` is now noticed as it arrives, so
`parent-dropped-unnoticed` never came into play; and the simulated fork bomb passed its limit even with `sponsors-never-slowed`. Both rules now have unit tests. `--check` does not compile a mutant,
so it cannot see that a replacement has gone stale: only the whole run does.

All 67 mutants are then caught in 4 min 18 s, on 16 cores of a machine with a load of 60 to 100 (`time lab/mutants/run`: 30 core-minutes, the slowest 103 s).
