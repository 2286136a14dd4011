# 781: Collectors of shares

On 300 real nodes each node sent and got two packets for every peer and round: an event and a share. A packet cost the links' thread 18 µs, and the machine about 55 more in the kernel and the test network's tunnels ([780](780-three-hundred-real-nodes-again.md)).
So the shares took some 0.35 of a core, on machines that had none to spare.

| Option | Packets a node and block | Against it |
|---|---|---|
| Every share to everybody at once | 299 | |
| Every share rides with the next event | 0 | Half a round more for every receipt, and a whole one with a third down |
| Only to a few collectors, who send the certificate | 50 | Liars among them, or bad luck, need a time-out |
| **At once to 40 collectors, and to the rest with the next event** | 50 | One more hop inside a site |
| Collectors that name themselves, such as the busiest nodes | 50 | It would save that hop for half of all actions. Liars would all name themselves. Not built |

Collectors are drawn by the height alone. Nothing waits for them: without any, a node has its certificate within a round, from the shares that rode with events. `CollectorsTest` drops every certificate to show it.

A certificate now often comes before the node has made the block, so it is checked once and kept.

**The price,** simulated at 300 nodes on quiet hosts, which charge nothing for a packet, under one seed: 561 / 717 ms against 537 / 692.

## Tried beside it

| | Found | |
|---|---|---|
| BBR's pacing as a cause of late events. Kernel TCP alone, with our sizes and a fivefold step in them, 140 ms apart and back | Over 100 ms late: 0.26% with BBR and 0.25% with cubic, in packets of 60,000 bytes. In those of 1,500, 0.86% and 0.49% | Left to the system |
