# k-52: a closed space took no more posts once its key notes were gone

**Found by** reading, in [674](674-a-removed-device-read-on.md). It was written into the manual as a limit.

**How it showed.** Whoever posts first checks the newest key epoch. If a vote has let that note go, or its period of history is lost, every node answers `archived`, and the post fails. Nothing could ever replace the epoch.

**The fix,** in both libraries. Judging and renewing an epoch, and looking for members' requests, use a view of the key log in which such a note is absent. So a new epoch is begun, which is always safe.
Readers keep the strict log: in a passing outage they would otherwise call posts garbled.

**Tests.** `ClosedSpacesTest.aSpaceWhoseKeyNotesNoNodeGivesAnyMoreTakesPostsAgain` posts on four real nodes through a proxy that answers `archived` for the notes. It failed without the fix.
`web/test/key-log.test.ts` does the same with a stand-in for the nodes. No real vote to release was tried.

**The cost.** The first such post waits out the client's patience, 90 s by default in Java, for each note that it tries. So does each look for requests, until 32 newer notes exist.
An outage of old history can cause one needless epoch. That one does not carry the earlier secrets, which a newcomer then asks for.

**Left.** In such a space a hand-over gives what it can, and then fails, since it cannot tell a lost note from one that will come back.
