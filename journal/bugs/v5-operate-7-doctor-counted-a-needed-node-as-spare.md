# `doctor` counted the one node that takes calls as spare

**Found** at 76a84ced6 by a model that tested the operator's tools. Three of four nodes had the address `none`. The fourth's `doctor` said that the network can lose one more, and all stalled when it stopped.

**Cause.** The count was the signers less a supermajority. Nodes that only dial out can meet only at one that takes calls.

**Fix.** The count is at most one less than the nodes that take calls. A closed port counts like `none`, so a machine whose own firewall blocks its calls is told too small a number, and never too large a one for that reason.

**Left.** A peer whose port is open but which cannot sign still counts as taking calls, and so does the asking node if it has an address.

**Test.** `SpareNodesTest`, which failed without the fix. The find's script was not run again.
