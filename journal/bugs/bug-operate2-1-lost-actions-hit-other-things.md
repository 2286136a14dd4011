# operate2-1: after a rescue, resent actions erased another post, voted in another poll and paid another member

Found by a tester of the operators' tools, on four real nodes. This is version 3's fix, which [version 4 replaces](../decisions/v4-an-action-names-its-history.md).

**How it showed.** In blocks that a rescue gave up, a moderator had erased post 0, voted in poll 1 and paid a newcomer. After the rescue, other people's post, poll and account got those numbers. Within the actions' five
minutes of life, `Outbox.resumeGivenUp` sent them again, as the page does by itself, and all three were done.

**Cause.** Actions name things by counters, which a rescue winds back, and a signature holds in every history of the network.

**Fix.** The outbox resends a lost action only if all that it names is proved to be older than the restart. Each thing that was made since has taken a position, so a number is old if it is below the present count less
the positions since the restart. The founding accounts are old too: the operators' come after them. Any other action that could still be applied is `withheld`, and the page says why. It is sent if the member asks for it
again. The Java outbox never resends by itself. This needs nothing of the ledger, so it holds in version 2 as well.

**In the ledger,** from version 3, a restart gives the next 1,000 account numbers to closed accounts that nobody has a key for (`LostNumbers`). A payment to a lost account is then refused, whether it is the same action or a new one from a sheet.
Accounts come first because their numbers are the ones that people keep, and pay to. These other ways were not built:

| Option | Why not |
|---|---|
| A skip that is sure | Nobody knows how far the lost blocks went, so it would be billions. The tables and their proofs are dense |
| The signature names the branch | Whether a signature holds must follow from the action's bytes, since a node is convicted for carrying one that does not. No program that exists could act after a rescue |
| A restart retires every account's numbers | The ledger could no longer say which were used, so no outbox could prove that a payment was lost, and safe to repeat |
| A restart sets the ledger's time ahead of all expiries | Every client would doubt its clock for twenty minutes, and actions without an expiry would stay valid |

**One rule for every number,** also from version 3: for an action that may have been signed before a rescue, nothing exists that was made after it. That covers accounts beyond the thousand, spaces, posts, rolls, polls and records' versions, and several rescues in a row.
The libraries' actions live for under 21 minutes, so the ledger goes by the expiry. A library that has seen the restart gives its actions just over 21 minutes, and so never waits. The refusals are the old ones, such as "no such post", so no action or verdict has a new form.
The counts lie in the owners' trees, since a new table would have kept the last release from opening the store. The rule does not replace the retired accounts, which also stop a *new* payment from an old sheet.

**What is left.**

- An action with no expiry or a distant one. No library signs one that names a number, unless asked to. It is the very bytes that a program of version 2 would sign after the rescue for the new thing, so no rule can refuse only the one. `RenumberedTest.norIfMoreWere` is expected to fail.
- A new action with a number that was written down before the rescue. It too is the very bytes of one that means the new thing.
- A second rescue that is over within 93 s of the signing of such a longer-lived action, or a signer's clock that is fast by more than the rescue took and, before a first rescue, ten minutes. The outbox still withholds those. Their bytes too are those of a later, rightful action. `norIfASecondRescue…` and `norIfItsSignersClockWasFast` are expected to fail.

**Tests.** `RenumberedTest.theLostPaymentDoesNotPayHim`, `anActionThatWasSignedBeforeTheRescue…` and `norAfterASecondRescue`, each seen to fail. On real nodes, `web/browser/rescue.test.ts` has the outbox withhold the lost actions, and then sends their bytes all the same.

**Cost.** For up to 16 minutes after a rescue, older and offline signers cannot name what is new. Each rescue adds 1,000 records for ever, whose cards a mirror reads at its start. In a busy network the bound soon proves little beyond the founding accounts, so members repeat more of their lost actions by hand. Nearly all have expired by then anyway.

## While block time stood still

**Found by** reading this fix. If block time was ahead of the clocks at a rescue, no action with an expiry could name anything new until they had caught up. On real nodes, a post to a new space got *no such space*.

**Cause.** Until a block had a later time than the restart, every expiry counted as old. But libraries go by block time when that is ahead, so the 21 minutes tell old from new there too.

**Fix.** The restart's own time is used until then. After two rescues in a row the refusal stays, since actions from between them have the longer life too. Programs that know of no rescue also wait for block time.

**Tests.** `RenumberedTest.whileBlockTimeStandsStillANewActionStillNamesWhatIsNew` was seen to fail, and the next holds the other side. The post on real nodes is now done.
