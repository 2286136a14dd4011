# The upgrade's test stalled: its later build missed a way out of a link

`UpgradeTest` timed out just after the vote, with no seat to spare, on a crowded machine. That looked like the crowding, and then like the
client's new window holding its requests at the halted node. It was neither.

The test compiles a later release that inverts every frame, by a patch to `Link`. Slices of long answers had since got
[a queue of their own](../decisions/v4-faults-in-operation.md), which the patch did not reach, while the receiver inverted them with the rest. So nodes hung up
on each other's answers: a rerun on real processes logged `malformed` 2,212 times in three minutes, and stalled likewise.

The patch now inverts a frame before it joins either queue. No limit, load or assertion has changed, and the product had no fault.
