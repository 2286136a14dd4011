# ledger-15: a thief with a guardian's other key could put a recovery off again and again

Found by a tester, in the fix of ledger-10. Twins: ledger-13; ledger-19, which the first fix caused; and ledger-20, a case that the second left.

**How it showed.** The thief moved to revoke the key that the ward had named, and withdrew. Each time the ward's delay started anew. The guardian saw nothing: no vote stood, and their key worked.

**Cause.** A stop forgot how much of the delay had been served.

**Fix.** The ward's record keeps what was left, as a *pause*. Once every guardian's key that backs the motion can spend again, no more than that is left. So a motion that is given up costs the time that it stood, and no more.
ledger-10 stays mended: a stolen key that objects to its own removal leaves its account locked for as long as the owner has any vote, and so gets only a whole delay, as before. A pause is forgotten if the motion would have lost
its lead anyway, or a vote's key has left. Since the pause can bring the time that is shown forward, the command and the page show it too.

Rejected: a plain pause, or the old due time, by which a stolen key finishes a theft soon after objecting. And a limit for each key that moves, since a thief can add keys.

Beside ledger-20, what is left is no fault of this rule. A thief who keeps the guardian's account locked, or its named key about to be removed, holds the recovery up for that long. The same thief could let the motion run out and remove the key for good,
and the ledger cannot tell that from an owner who removes a stolen one. But the guardian now sees it whenever they look or pay, and one halt ends it.

**Test.** `FormerTrusteesTest.aGuardiansOtherKeyCannotPutARecoveryOffForEver`, the first case, and `itIsPutOffByJustTheTimeForWhichTheNamedKeyCouldNotSpend` failed before. Three more hold that the delay is not cut short.
The models of `RandomAccessTest` and `lab/outside` follow the rule. The first now compares every due time, and its long run checks that it reaches the rule.

**Cost.** A format: `pause` in `Access`, one byte, or about seven while there is one. An action that frees a guardian's key reads its wards once more.
