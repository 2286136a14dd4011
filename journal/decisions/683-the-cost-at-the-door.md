# What a receipt and a read cost at the door

`ApiBenchmark 4400 1 1` runs one real door on loopback at the busiest node's share of the peak. Each step includes those above it. Three runs each, in turn, on a busy machine:

| | Readers' cores | I/O thread's cores | Bytes for a receipt and a read | Writes a second |
|---|---|---|---|---|
| Before | 0.065 to 0.074 | 0.128 to 0.162 | 886 to 890 | 525 to 697 |
| Spaces' newest posts are kept | 0.057 to 0.065 | 0.132 to 0.166 | 888 to 890 | 507 to 635 |
| A connection's receipts share their paths | 0.048 to 0.064 | 0.114 to 0.156 | 781 to 784 | 477 to 609 |
| One hand-over to the I/O thread for each block | 0.055 to 0.062 | 0.134 to 0.147 | 783 to 786 | 594 to 633 |

The cache saves an eighth of the readers' time, and shared paths an eighth of the bytes. **One write for each block gained nothing that can be measured:** answers were gathered for 2 ms already,
and reads cause most of the writes. What is left of the I/O thread's time is mostly wake-ups.

A gateway now spreads its requests once it sends one node over 10,000 a second (`Spill`), before that node's link fills. One seed each of
`sim --workload workloads/peak.json --nodes 31 --rate-factor 1.5 --time-factor 0.08 --member-factor 0.1 --client library`:

| | Most that a node sends its clients | p99 |
|---|---|---|
| No spreading | 72 Mbit/s | 782 ms |
| In equal parts, over as few nodes as will do | 73 Mbit/s | 778 ms |
| **The surplus only, 2,500 a second to each other node** | 49 Mbit/s | 782 ms |

Equal parts only moved the load to another node. The wait is the same, since no link was full at that rate.

**A race, found on the way.** The review of actions that have waited a second could run between a block's certificate and its receipts. It then took an action of that block for one that had lost its number,
looked its receipt up on the disk, and counted its bytes against the account. It now looks once more before it decides.
