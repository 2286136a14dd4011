# k-106: A stale `pid` file, and version 1's rescue papers

**Found by** reading the journal ([577](../decisions/577-one-outbox.md), [912](../decisions/912-old-signatures-on-real-nodes.md)).

**The `pid` file.** The tour kills by it. After `kill -9` of a node that was started by hand, or whose `commons up` was gone, it kept an id that another process could get. No hook runs after that signal. So the node now starts a shell that waits for its input to end, and then empties the file if it still names the node. Only the nodes of a local network have the file. `PidFileTest.aNodeThatIsKilledLeavesNoIdBehind`.

**The papers.** A plan that version 1's release had made was refused with a decoder's words, and its offers with no cause. Both messages now name that release. `Version1RescuePapersTest`, on the papers that it really wrote.

Both tests were seen to fail without their fixes.
