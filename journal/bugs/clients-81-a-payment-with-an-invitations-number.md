# clients-81: after a reload the page gave a payment the number of its own waiting invitation

Found by a tester, on real nodes. Twins: clients-60, clients-74.

**How it showed.** In a stall a steward made a link, reloaded, and paid. The payment was not made, and the page said "Not known", though it held the proof.

**Cause.** Invitations and other actions each kept clear only of their own numbers. And of the proved fates the page used only *applied*.

**Fix.** Whatever takes a number keeps clear of all that is stored. An action that is proved displaced, or lapsed, is shown as "Not done".

**Test.** The last case of `invitation.test.ts`.
Seen to fail before the fix. A rerun of the tester's script stopped early: it pays an equal sum twice, which now takes another button.

**Cost.** None.
