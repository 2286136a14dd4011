# load-12: a node that dawdled could hold an archive back for good

A lead from a review, which had only read it.

**How it showed.** An archive's first node gave one block with each answer, and always in time. The archive took 241 blocks from it, and never asked the honest node beside it. At one answer in two seconds
it would fall ever further behind. Nodes drop nothing that a required archive lacks, so every co-op's room on the disks would fill.

**Cause.** The library turns from a node that is silent, fails or gives old answers, and not from one that gives little.

**Fix.** An archive that has been behind for five seconds begins at the next node, and so on until it has all.

**Test.** `ArchiveFaultsTest.aNodeThatGivesOneBlockAtATimeAndJustInTimeDoesNotHoldAnArchiveBack`, seen to fail first. It was not shown on real processes.

**Cost.** An archive that catches up reads from all the nodes that it knows, and afterwards stays with the last. Each liar among them can waste five seconds of a round.
