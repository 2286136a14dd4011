# operate-1, operate-2: a restored node that takes no calls did not find its peers

**Found by** a model that tested the operator's tools on real processes. Both left a node with the address `none` and an empty disk at "waiting for 2 more peers".

| | It takes | Cause | Fix |
|---|---|---|---|
| operate-1 | Two of three peers have seated new keys at new addresses, and the third has pruned that change's block | The node had a proved, present record of the governance. But it looked up its founding seats in it, and new keys clear `movedTo` | `PeerAddresses` takes that id's seat from the proved record's roster |
| operate-2 | All founders have moved, and `dial.ID` names a seat that joined later | Only the seats of the known roster were dialled | While the node lacks peers, every `dial.ID` is called |

Either way whoever answers has a key that the node does not know, and so is only a *guide*: it is asked for changes of roster, each of which the roster before must have certified. Nothing about signing has changed.

The plain fix for the first would always take the proved roster's seat. But a guide may have taken the links past that roster, and the node would then dial an address that it knows to be old. So only a seat that the node's own ledger still has is replaced.

**Tests.** `PeerAddressesTest` and `DetoursTest` were expected failures. Both of the finder's scripts were run again on real processes, once each, and the restored node served.

**Not done.** Without `dial.ID`, seats that were admitted later are still not called from the proved record. `doctor` does not try a `dial.ID` outside its roster.
