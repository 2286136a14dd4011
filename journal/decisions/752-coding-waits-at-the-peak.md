# 752: coding waits at the peak

On 300 real nodes the coder took 0.08 to 0.1 of a core all through the peak, on machines that were full. By arithmetic it needs 0.15 to keep up, so it also fell behind without any bound.

| Option | |
|---|---|
| A share of zero at the peak | Repairs rest on the same account, some of them on the reconciler's own thread. They would stop, and so would the thread that notices the end of the peak |
| Go by this node's idle time | A seal needs two thirds, so seats that differ would work and seal nothing. Its threads already give way to the node's others |
| Begin no new period while the network orders over 25,000 a second, and for 30 s after | Chosen. Without those 30 s, every seat would begin at once in a stall |

**The bound** is the 32 periods that the ledger opens at once. At 300 seats that is at most 25 million actions: ten minutes of the peak, or some 6 GB of whole copies. At the bound coding gets its 0.3 of a core,
so a longer peak pays all that it costs, which is over the aim of 0.1. A young network has shorter periods, and gets there within about five minutes.

**The price.** A node that comes back in a peak fetches up to 2 GB more of posts that are not released yet. The figures here are arithmetic, but for the first.
