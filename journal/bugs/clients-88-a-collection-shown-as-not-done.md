# clients-88: the repeat of `mandate collect` collected the rent, and showed only "NOT done"

Found by a tester, in the fix of clients-79, on real nodes.

**How it showed.** The repeat finished the first action, signed a second, and showed and saved only the second's refusal. No credits were wrong.

**Cause.** clients-79 dropped the receipt of all that is harmless twice.

**Fix.** A collection that the repeat finishes answers it, since nothing undoes one.

**Test.** `RepeatsTest.aCollectionThatItsRepeatFinishesIsShown`.
Seen to fail before the fix.

**Cost.** None.
