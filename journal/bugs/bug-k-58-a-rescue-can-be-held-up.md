# k-58: A rescue can be held up

**Found by** reading rescue-13 and 521. A node that endorsed a plan by a fast clock endorses no other restart until that date. Whoever can write to the shared folder can hide files, and emptied nodes that joined a later plan may need a second rescue. None of these loses anything, and the manual has a remedy for each.

**Fix.** The locks need only that each node endorses rival plans in rising order, which it checks for itself. So a plan's date need not be true. `offer` leaves the latest date that the node has offered at or endorsed in the folder, and the planner dates the plan just after all of those.
A liar could run a counter up to its end. A date may instead be up to a thousand years ahead of the endorser's clock, a limit that rises. No signed or stored format has changed.

**Tests.** `RescuePlansTest.butItCanTakePartOnceItsClockIsRight`, which was expected to fail until then, and `aLiarCannotUseUpTheDates`. `aNodeWhoseClockWasFast…` again ends with all four nodes in the rescue, as it did in version 1. It now hides the dates from the planner, to get the plan that must be refused.

**Left.** A lying planner can take a node with a fast clock to that clock's limit, so that it must wait or be left out. `evenIfThatPlanWasDatedAThousandYearsAhead` is expected to fail. Whoever can write to the folder can hide files, as a network can drop messages.

**No limit on dates mends that.** A liar can take a node to its limit, whatever that is. The others must then accept one more on that node's word, and a liar's word looks the same.
We worked through a limit that rises with each plan that a node endorses. The others then catch up in a second plan, but a liar can raise every plan by a whole step, and so shut out any node that was emptied or has missed one. That needs no fast clock, so it is worse.
