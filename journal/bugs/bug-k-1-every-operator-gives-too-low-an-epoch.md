# k-1: A rescue in which every operator gives too low an epoch

**Found by** reading journal 521.

**Mended.** `endorse --epoch` still took a bare number, with which a plan of another history could pass. It now needs the epoch as `offer` prints it. Only 0 may be bare, since no rescue begins it. `RescuePlansTest.twoRescuesFromOneBackup…` was seen to fail without that.

**Open, and no fix is possible.** Let no node that takes part hold a trace of the later epoch, the planner hide every offer that does, and every operator type an earlier epoch than was told. Each command then has the very disk, folder and arguments that it has in an honest rescue of the earlier epoch, in which it must sign.

**Test.** `RescuePlansTest.butItIsIfEveryOperatorPassesThatWordOver` holds the limit.
