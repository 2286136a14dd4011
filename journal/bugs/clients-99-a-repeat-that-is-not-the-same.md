# clients-99: the command said that repeating a vote sends the same action, but it signs a new one

Found by a tester, in the fix of clients-79, on real nodes.

**How it showed.** `mandate monthly` lost its answer, and said that repeating it "sends this same action again". Another device cancelled the mandate, and the repeat granted it anew. No month was paid twice.

**Cause.** One sentence served every action, though a repeat signs anew whatever only sets something.

**Fix.** For those the command says so. `commons send`, which it names first, does send the same action.

**Test.** `RepeatsTest.onlyARepeatThatSignsNoSecondIsSaidToSendTheSame`. Seen to fail before the fix. The tester's script holds on four real nodes now.

**Cost.** None.
