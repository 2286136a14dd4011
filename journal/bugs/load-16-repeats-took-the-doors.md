# load-16: in an overload repeats took the doors' time, and the oldest actions were given up

Found by the project's own run of `overload.json`, alone on a machine.

**How it showed.** At `9cbb164e` it gave up 44,167 of 4,960,316 actions, all of the busiest node's members, while later ones were served. The nodes' cores were full, and goodput fell from 39,000 a second to 22,000 after the burst.

**Causes.** A run at 45% of the size, with counts printed by each node, showed that the queue stood at the doors, unchecked, and that the mempools were empty.
- A hub's share hung from the co-op of its latest receipt. For a proxy of many co-ops that changed with every turn, so the weight of its repeats, a thirty-second, never counted. A third of what the nodes took were repeats.
  Each overtook older actions, and its first copy then cost a receipt from the disk. This came with the fix of load-3.
- Only 30 s of the wait at the door were believed. Once it was longer, every waiting action became overdue at all four nodes, and first copies were served at a third of their rate. This came with the fix of known-4.
- An overdue repeat then went to the back of its lane, and waited as long again.

**Fix.** A hub keeps a co-op for ten seconds. No repeat is overdue before it has waited as long as its own address's first copies do at that door, which a client can inflate only for that address. One that is overdue goes to the front of its connection's lane.
`RepeatLog` uses all of its memory, and not the power of two below; that has no test.

**Tests.** `HubsTest.theRepeatsOfAProxyForManyCoopsGiveWayToItsFirstCopies`; `OverloadStarvationTest.noRepeatIsOverdueWhileItsSendersOlderFirstCopiesWaitHere` and `andOneThatIsOverdueDoesNotWaitAgainBehindYoungerOnes`. Each was seen to fail first.
[Journal 492](../decisions/492-the-loads-a-third-time.md) has the smaller reruns. At full size, alone on a machine and in turn, `9cbb164e` gave up 111,263, 171,009 and 210,867 actions, and the same code with this mend and those of load-13 and load-14 none, three times.

**Cost.** None showed in those runs for actions: the median wait was 17.6 to 26.0 s, against 21.0 to 23.6. The reads' p99 was 37 to 58 s, against 40 to 47.
Somebody behind the same address, who keeps actions standing at the door, puts off the moment at which a member's repeat is overdue. A library's member does not depend on that, since it sends another first copy.
