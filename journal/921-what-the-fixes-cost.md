# 921: What the fixes cost at the peak

Four real nodes ran on one quiet machine of 32 cores (AMD EPYC), in turn with version 2, three times each:

    ./commons bench workloads/peak.json --nodes 4 --node-cores 4 --state-gb 0.2 --time-factor 0.25

| Commit | p50 / p99 in ms | A node's cores, median |
|---|---|---|
| Version 2, `320b110c` | 148 / 393; 142 / 352; 138 / 285 | 3.15; 2.88; 2.84 |
| With the fixes, `44199865` | **204 / 958**; 136 / 238; 136 / 231 | 3.25; 2.68; 2.72 |

Each run receipted all 1,279,515 actions, and kept every promise. In the worst, the machine's processors waited 76 s for their host, against at most 13 s in the others. That may be its cause, but it was not shown.

No cost stands out from the noise. This does not measure rents, closed spaces, 300 seats, or any fix after that commit. The entries of single bugs have their own costs, of which [k-79's](bug-k-79-a-removed-device-in-a-large-space.md) is the largest that was measured.
