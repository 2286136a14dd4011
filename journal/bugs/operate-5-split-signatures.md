# operate-5: split signatures ended the network for good

Found by a review. It is a twin of [operate-2](operate-2-a-lying-planner.md).

**How it showed.** Two of four signed a plan. A node that was thought dead came back and planned again, and two signed that. Neither restart could ever be certified.

**The cause.** The first signature was already the last word, and a node signed without knowing what the others had done.

**The fix.** That of [operate-2](operate-2-a-lying-planner.md). A node that has signed endorses no other restart, so a second plan that it takes part in gets no honest signature. It keeps what it signed, and proposes that again, even if the folder is gone.

**The test.** `RescuePlansTest.aPlanIsReplacedAtNoCostUntilSomebodySignsAndNobodyGoesBackToIt` and `onceOneHasSignedNoOtherRestartIsSignedAndThatOneStillCanBe`.

**The first case again.** On four real processes the first plan was not signed once the late offer was there, the second was, and all 290 receipts were kept.

**The cost.** That of [operate-2](operate-2-a-lying-planner.md).

**What remains.** Operators who knowingly go without a node that has signed can still have a second restart signed. That plan has a supermajority of its own, so it fails only if one of those then refuses.
