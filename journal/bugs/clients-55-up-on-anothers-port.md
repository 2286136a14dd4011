# clients-55: `commons up` said "is up" while another network had its port

Found by a tester.

**How it showed.** Two networks were started on the same ports at the same moment. One said that it was up, though the other's node answered at its address.

**Cause.** Ports are only seen to be free before the nodes start, and the wait took any node's "serving" for its own.

**Fix.** The wait compares the network in each answer, and fails at once if it is another.

**Test.** `OutputTest.upTakesNoOtherNetworksNodesForItsOwn`, which failed before the fix. Of two `up` started at once on the same ports, one now ends with that error.

**Cost.** None.
