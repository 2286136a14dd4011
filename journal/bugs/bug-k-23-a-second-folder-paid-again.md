# k-23: An equal transfer from a second folder was paid again

**Found by** reading. A treasurer could pay one invoice from the desktop, and again from the laptop, with no word.

**Cause.** The command knew only its own folder. The page already searched the statement.

**Fix.** Before it signs a transfer with a reference, the command searches as far back as the page does. It refuses an equal one, and names the position for `--again`.

**Cost.** Such a payment reads up to 1,000 lines first. A job that runs in a new folder each time, and reuses a reference within 35 days, needs `--again` or another reference.

**Test.** `SlipsTest.aSecondFolderDoesNotPayTheSameReferenceAgain`, seen to fail.

**What stays, and why.** Two folders sign two different actions, and one who means both does just what one who has slipped does. So no rule can be right for both, and this is a guard and no guarantee.
It lets pass a transfer without a reference, where equal amounts are common, two at the same moment, and any if no node gives the statement. A request, an invoice and a run have names, which the ledger pays once.
Two stewards who import one register cannot be noticed either: the names never reach a node, and a mark that both could compute from them would let operators guess the names.
