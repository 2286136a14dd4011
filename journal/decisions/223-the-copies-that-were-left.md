# 223. The copies that were left

`ScenariosTest` allows a tenth more items carried than actions offered, and had 864 for 799, where 878 fails. Every item of that run
was traced, with lines printed for the purpose, from the outbox to its events.

| Items beyond the 799 | Before | After |
|---|---|---|
| Actions that are not counted as offered, such as probes | 11 | 11 |
| Copies | 54 | 31 |

**One carrier carried an action twice.** It noticed an item only when the event was admitted, which for its own is after the sync.
A copy that came meanwhile, or was having its signature checked, went into the next event. Now an item is sighted as it is
taken, and a checked parcel is looked at again. Seeds 2 to 6 of the same scenario carry 21 to 34 fewer; seeds 3, 5 and 6 had been over the tenth.

**Nodes drew different carriers,** in each of the remaining cases that was read. The retries fall just when the dead third comes back, and
nodes disagree for a moment about who is fit. That is `Rendezvous`'s stated price, and is left.
