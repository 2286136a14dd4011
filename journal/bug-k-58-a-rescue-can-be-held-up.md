# k-58: A rescue can be held up

**Found by** reading rescue-13 and 521. A node that endorsed a plan by a fast clock endorses no other restart until that date. Whoever can write to the shared folder can hide files, and emptied nodes that joined a later plan may need a second rescue. None of these loses anything, and the manual has a remedy for each.

**Open.** Plans are ranked by their dates. A counter in the offers would need no clock, but a liar could run it up, so each step would have to be proved. That changes the locks on which the rescue's safety rests, and was not tried.

**Test.** `RescuePlansTest.butItCanTakePartOnceItsClockIsRight`, which is expected to fail.
