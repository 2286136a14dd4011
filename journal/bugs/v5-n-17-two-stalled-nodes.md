# Two stalled nodes a block apart passed for a running network

**Found by** a model that tried version 4's deadlines. A new client signed into the stall, and its payment ended as unknown where it could have been unsent.

**Cause.** For a device with a wrong clock, a block counts as new if it keeps pace with the one seen before. That did not ask who had shown each.

**Fix.** The one before must have been current itself, or have come from the same node. A stalled node shows no progress, and a healthy one shows it with the next block, so this needs no more blocks than before.
An earlier attempt demanded a whole second of progress, and refused healthy payments. A client that knows more than eight nodes asks the same eight four times before it goes on, or it would never see one twice in time.

**Tests.** `DeadlineTest.norIfTwoStalledNodesAreABlockApart` and `block-time.test.ts`.
