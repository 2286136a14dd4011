# load-2: one steward with 64 prefixes took the door from every proxy

Found by a review.

**How it showed.** 2,000 recruits sent good payments from 64 prefixes. The other co-ops, behind one proxy, were served a third of what they offered, and 4,961 were given up.

**Cause.** A hundred receipts made any address a hub, and hubs shared the door by prefix.

**Fix.** Hubs share first by the co-op of their latest receipt, which a forger cannot choose.

**Test.** `HubsTest`, which does not depend on the machine, and `RecruitsAtTheDoorTest`, which failed before only on few cores.

**Cost.** Two more steps in each path. The flooder's own co-op's proxy is not helped.
