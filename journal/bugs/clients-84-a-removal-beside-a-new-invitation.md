# clients-84: an old receipt passed for a removal from a space, though the member had been invited again

Found by a tester, by reading. Twins: clients-73.

**How it showed.** A moderator's removal lost its answer. The member was invited anew, and the moderator lost the role. The repeat said "done".

**Cause.** The read asked only whether the member was in the space, but a removal ends an invitation too.

**Fix.** It asks for any role.

**Test.** `RepeatsTest.aRemovalThatIsRepeatedSucceedsOnlyWithTheBanLifted`, at its end.
Seen to fail before the fix.

**Cost.** None.
