# 801: Installing a snapshot

After 20 minutes away a node should be current within 30 s, or 90 with ten million members ([712](712-ten-million-at-the-peak.md)). The download hides the checking of pieces, but nothing hides installing them.
A profile showed that loading the state was the smaller part of that.

| Step | Seconds, on a crowded machine | Now |
|---|---|---|
| Moving the staged pieces in | 2.5, then 1.1 | The trees are not walked again. Their staged pages are copied in order of key. A restart in between still walks them |
| Loading and hashing | 1.4 to 3.2 | As before |
| Noting the chains for the gap's lines | 0.75 after the change; not timed before | They go straight into files |
| Clearing the staging | 1.8, then 0.0 | One range is deleted. Every piece had been read to name its key, with an iterator for each tree |

Real: `-Duniform=true -Dsteady=true -DbodyBytes=20 LedgerBenchmark return FOLDER 110`, which changes nearly as much as 20 minutes do (222 MB against 242). On four quiet cores, one run each, installing took **5.2 s before and 2.9 after.**
After 38 s of the peak it took 3.1 and 1.8.

By arithmetic, with two million members: 3.5 s to open, 15.4 for the download at 126 Mbit/s, 2.9 to install, and 5.4 for what came meanwhile, at 190,000 a second. That is **27 s** on such cores, and was not run whole.

[802](802-a-snapshot-into-the-cells.md) does away with the loading. The download is the rest, and half of it is hashes.
