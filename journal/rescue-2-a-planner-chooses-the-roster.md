# b-rescue-1: a lying planner chose which roster had to endorse; partly open

Found by a tester, in the fix of [operate-2](operate-2-a-lying-planner.md).

**How it showed.** The plan left out a change of roster, though its blocks ran through it. A seat that had joined was not waited for, or a retired key endorsed for its seat, and all of some 220 receipts were contradicted.

**The cause.** `endorse` and `sign` took the roster from the plan alone.

**The fix.** Both refuse a plan for an earlier epoch than the node's own ledger, or any offer in the folder, proves.

**The test.** `RescuePlansTest.aPlanThatKeepsBackAChangeOfRosterIsNotEndorsed`. It fails without the fix.

**The first case again.** With the seat that had joined, on five real processes, the forged plan got one signature and no certificate, and nothing was contradicted. That run stops there, with no honest plan after it. The case of the retired key was not run again.

**The cost.** Every node reads the rosters in every offer.

**What is open.** If every honest node that the old roster waits for went down before the change, or has lost its disk, and the liar hides the others' offers, nobody can know of the change. Only the manual's rule, to wait for each
operator's word, then helps. It has no expected failure yet. Left to try: where a plan's blocks pass through a change, have it carry that roster, and wait for its seats' endorsements too; and show a fingerprint of the roster's keys.
