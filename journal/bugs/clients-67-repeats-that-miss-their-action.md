# clients-67: three repeats missed the action that was done

Found by a tester, on real nodes. Twins: clients-50, clients-52, clients-54.

**How it showed.** After a lost answer, `link invite` opened a second account if the steward had changed keys; `mandate monthly` said "nothing was sent" once the rent was collected; and `access revoke` of the signer's own key exited with 1.

**Cause.** The invitation was matched by key. The other two failed on a check that came before the look at the earlier action.

**Fix.** An invitation is matched by account. The check for a month that is paid is left out while that mandate stands. A vote whose key is gone succeeds if the earlier one was done lately.

**Test.** `RepeatsTest.anInvitationWhoseAnswerWasLostIsNotLost` and `andThoughTheRentIsCollectedOrTheKeyGoneByThen`, which failed before. The tester's script now holds.

**Cost.** None.
