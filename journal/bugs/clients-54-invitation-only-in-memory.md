# clients-54: an invitation's key was lost with the answer

Found by a tester, by reading.

**How it showed.** `link invite` opened an account and lost the answer. The repeat opened another, and the first was nobody's for good. It held no credits.

**Cause.** The link's key was only in memory, and the action had no pending file.

**Fix.** The key goes to `invitations/` before the action is sent, and is removed once the link is shown. A repeat with the same name and steward's key takes the action up. The file is named after the action, so no key opens two accounts.

**Test.** `RepeatsTest.anInvitationWhoseAnswerWasLostIsNotLost`. It failed before the fix, and is the first case.

**Cost.** Two more synced files for each invitation. The libraries' `Invitation.issue` and `inviteMember`, which the page uses, have no disk and are as they were: there a lost answer can still leave an empty account whose link nobody has seen (clients-60).
