# clients-83: a `RunPayer` that was called again took the replies of the call that had failed

Found by a tester, by reading.

**How it showed.** After its listener had thrown, the next `pay` reported an old batch, counted its rows again, and left one of its own unreported. No row was paid twice.

**Cause.** All calls shared one queue of replies.

**Fix.** Each has its own, as in the TypeScript library.

**Test.** `RunsTest.aPayerThatIsCalledAgainTakesNoReplyOfTheCallThatFailed`.
Seen to fail before the fix.

**Cost.** None.
