# 220. The replica knows each link's key

**The problem** was left by [200](200-a-vouch-belongs-to-a-key.md). A status is unsigned, and the replica was told only the
seat that it came from. A key that was about to be replaced could send one for the next epoch, and a shut `Gate` counted it among the
supermajority whose word bounds what the node's former self has signed. The other way round is no better: the links can be an epoch
ahead of the replica, and then the *new* key answers for the old one. Either is one liar more than the argument in `Gate` allows for.

| Option | |
|---|---|
| Have the mesh drop such a status, as it did a vouch | Not built. Statuses are how a node learns that others are in a later epoch. |
| Have the mesh mark it as not for the gate | Not built. It puts a field into a message that never goes over the wire, and the simulator has no mesh. |
| **Tell the replica the key when a link comes up** | Messages come between connecting and disconnecting, so the key is exact. `Gate` and `Vouching` ask one question, `Peer.holdsItsSeatIn`. |

The mesh's rule for vouches is gone, and with it the vouches that were lost at each seam. The node's own event in a status is still
heeded from any key, since the node's signature is on it.

The simulator's links now have keys, so both attacks could be staged: `ReplacedKeyTest`. Without the comparison of keys
(`lab/mutants/replaced-key-speaks-for-its-seat.patch`) both of its tests fail.
