# ledger-15: a thief with a guardian's other key can put a recovery off again and again

Found by a tester, in the fix of ledger-10. **Open.** Twins: ledger-13.

**How it shows.** The thief moves to revoke the key that the ward has named, and withdraws. Each time the ward's delay starts anew, if it needs that guardian's vote. No credits move, and the ward stays locked.
It ends when the guardian halts their own account, or votes to remove the stolen key (`aGuardianWhoHaltsTheirOwnAccountEndsTheInterruptions`).

**Cause.** The ledger cannot tell this from an owner who revokes a stolen key, which must stop the delay (ledger-10).

**What was weighed,** and none of it built. Keeping the old due time would let a stolen key finish a theft at once, by objecting to its own removal. Stopping only for a motion that somebody seconds would leave out the owner of two phones.
Both bring back ledger-10, which loses an account and so is worse. Pausing the delay needs a new field, and the thief could keep it paused nearly all the time.

**Test.** `FormerTrusteesTest.aGuardiansOtherKeyCannotPutARecoveryOffForEver` is expected to fail.
