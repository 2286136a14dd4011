# k-88: Nodes fetched pages for actions that take no position

Mended in part. **Found by** reading.

**Cause.** Once the trees outgrow memory, pages are fetched when an event is admitted, and again before a large block. Neither asked whether the action could be applied, and only an applied one pays.

**Fix** (`RoundActions`). Both skip an action whose standing in the certified state is not open, and all but the first under one number. No outcome depends on it, and the ration counts as before.

**Tests.** `TouchRationTest.aReplayHasNoPageFetched` and the next, seen to fail. It was not run on real nodes with a state beyond memory, so the 1.5 cores under liars were not measured again.

**Cost.** One more look at the signer's record for each action that touches a tree. If an action becomes valid only on its way, the applier reads its pages.

**Open.** Rivals in different events are each fetched for (`norARivalInAnotherEvent` is expected to fail), and so is an action that is over its quota. An event still gets at most 512 places.
