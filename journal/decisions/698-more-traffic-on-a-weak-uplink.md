# 698: More traffic in `weak-uplink`

The busiest node sent 22.07 Mbit/s in that scenario (simulated, the median of three seeds), against a limit of 21. Its waits and all other scenarios kept their limits.

The limit was set when rounds were slower. Under one seed version 1 made 2.6 a second and `03dea6fc` 6.1, and the busiest node sent 23.5 and 26.2. Every round costs headers, shares and repairs.

With [730](730-bounded-work-for-a-node-that-is-behind.md) and [731](731-where-forks-and-hoards-lose-their-time.md) it sent 20.24, and 20.61 with the pacing that followed. Which of their changes did that was not measured. The seeds differ by more than the miss.
