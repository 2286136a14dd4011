# k-106: An unused roll, and a position beyond the order

**Found by** a newcomer with the manual, on real nodes ([875](../decisions/875-a-first-day-with-the-manual.md)).

**The roll.** `poll open` draws up a roll first, and only then does the ledger show how many may vote. A refused poll left it behind, holding its maker's memory. The command now clears the roll that it drew, if a receipt proves the refusal. After a timeout the poll may yet open, so the roll stays. One that was named by `--roll` always does.

**The position.** `reference erase` and `outcome` waited 90 s for a mistyped one. Refusing at once had been rejected, since a proved answer may be older than a position that another device has just been given. They now search for 5 s, and then end if a current answer shows that the order is shorter. The message gives that answer's position and time, so it is true even if a node lags.

**Tests.** `SlipsTest.aRefusedPollLeavesNoRoll` and `aPositionBeyondTheOrderIsRefusedAsThat`. Both were seen to fail.
