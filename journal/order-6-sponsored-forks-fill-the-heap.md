# order-6: in a stall, sponsored forks filled the heap in four minutes. The crash is fixed; a stall in large rosters is open

Found by a review. A twin of [order-2](order-2-a-hoard-beyond-a-sponsors-means.md), which has the design.

**How it showed.** At one node of 300, two liars forked and 97 sponsored the forks. The graph passed 4 GB after 215 s.

**The cause.** Each sponsor had to be allowed whatever an honest one might have built on, and nothing limited that. And an event that came whole kept its own copies of its parents' names.

**The fix.** A sponsor has 512 MiB ÷ seats until its events are pruned, and all that comes from the bottom up has 1.5 GiB. A whole event shares the graph's names. A known forker's events are not checked ahead.
`SponsoredForksFillTheHeapTest`, the first case, passes, and so does `AvailabilityTest.amongThreeHundredPledgesDoNotFillTheHeap`. Both compute the bytes, and do not measure them.

**What is open.** A limit that keeps the heap can refuse an honest node. Each honest node may have built on a pledge of each liar's forks, which at 300 seats is 99 MB for each liar, and its own chain of empty events adds 21 MB.
So 14 liars of 300 can, by arithmetic, fill the room, and stop the network for good. At 31 seats a third cannot. `AvailabilityTest.andLeaveRoomForTheNextHonestPeer` shows it at one node, and is expected to fail.
Nobody has done it to a whole network: the liars must get their forks built on by most honest nodes before any is found out.

**For whoever goes on.** The product of seats, liars and pledge must fit, so at 300 a pledge would have to be 54 KB, which is less than two of the longest events. Ways to get there:

- Confirm sooner than by ordering. A witness that is strongly seen has been built on by a supermajority, a round or two earlier. That would allow a pledge of about a third.
- One pledge for the third of the creators that weigh most, together, in place of one for each. A busy creator then borrows from idle ones. With the first, that comes to about 7 MB a node at the peak, or 2 GB: still at the edge.
- Leave the payloads of unconfirmed events in the log, and read them when they are ordered. An event then takes 3.4 KB at 300 seats whatever it carries, and the pledge for payload is a limit on the disk. With the first, that fits.
- Once a creator is known to fork, build on no more of its events unless they are confirmed. That does not help the bound, but makes the attack a race.

Besides, a node forgets its pledges and confirmations when it stops ([order-8](order-8-a-pledge-after-a-restart.md)). Logging them would close the two gaps that this leaves.
A tester found more by reading. After a start a node backs junk in its log, and its accounts of memory begin at nothing, so restarts in a stall void the bound; logging what is backed, and charging the log to the accounts, would mend that.
And one liar can fill one node's pledge with a side branch, so that it builds on none of the peers that build on the liar, until that is pruned: nobody answers a poll while rounds are quick.
