# operate-20: a rescue with retired keys said "Signed", and the others had given up their epoch

Found by a tester. It is mended with [operate-2](operate-2-a-lying-planner.md).

**How it showed.** Two of four replaced their keys, later lost their disks, and put back the backup that the manual said to make once. Their signatures counted for nothing, which came out only after the others had signed.

**The cause.** Nothing checked that the keys held the seat, or that enough nodes could sign, before the step with no way back.

**The fix.** `plan` and `endorse` refuse keys that the roster does not have, and a plan with too few nodes. The manual and `coop init` say to back new keys up. If a third of the seats' keys are truly lost, no rescue is possible.

**The test.** `RescuePlansTest.keysThatDoNotHoldTheirSeatAreFoundOutBeforeAnybodySigns`, which fails if `plan` does not check the keys.

**The first case again.** Not run again.

**The cost.** None.
