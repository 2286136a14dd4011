# clients2-4: an account's seventeenth key lost its sealed references

**Found by** a tester of the clients, whose script was lost.

**The cause.** A folder keeps its former keys, and the Java client showed a node at most 16 keys for one read. With 16 dead ones before it, the present key was never shown. The hand-over read nothing, and the rotation went on.

**The fix.** The limit exists so that a node learns of few accounts, so it now counts accounts, and all keys of each are tried. A hand-over shows its signer's key first. A failed one [stops the rotation](bug-clients2-3-a-refusal-was-taken-for-proof.md).
The TypeScript library always tries the newest key first.

**The test,** `HandingOverTest.theEighteenthKeyInAFolderReadsWhatTheFirstCould`, rotates 17 times on four real nodes. It failed without the fix.

**The cost.** A read that every key is refused takes a round trip for each key of up to 16 accounts.
