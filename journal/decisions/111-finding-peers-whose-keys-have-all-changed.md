# 111. Finding peers whose keys have all changed

**The problem.** A node with an empty disk knows only the genesis's roster, and hangs up on any other key. In seed 22 of
`lab/outside` (four nodes, at cd92ec6) the fourth node key was replaced, and that node never came back. The limit was
documented, but it breaks P6, and any network that rotates its keys gets there.

| Option, of which only the last was built here | |
|---|---|
| The operator hands the node a file of rosters | A lost disk then needs a person who knows of this. |
| Ask other nodes' client API | The roster has no such addresses. |
| **Let a stranger tell the certified changes of roster** | It needs no setting and no new message. |

**The choice** is `node.net.Bearings`. The price is that strangers get past the handshake, so it is bounded: only after five
seconds without a supermajority of peers, four at a time, five seconds each, nothing heard but `Epochs`, and one failed
certificate ends the call. Strangers who keep those four places busy can delay such a node; that was not tested.

**What is left.** One peer must still be at its old address, or call this node. And catch-up asks only seats that its old
roster has, so enough of those ids must still exist.
