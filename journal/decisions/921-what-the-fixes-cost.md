# 921: What the fixes cost at the peak

Four real nodes ran on one quiet machine of 32 cores (AMD EPYC), in turn with version 2, three times each:

    ./commons bench workloads/peak.json --nodes 4 --node-cores 4 --state-gb 0.2 --time-factor 0.25

| Commit | p50 / p99 in ms | A node's cores, median |
|---|---|---|
| Version 2, `320b110c` | 148 / 393; 142 / 352; 138 / 285 | 3.15; 2.88; 2.84 |
| With the fixes, `44199865` | **204 / 958**; 136 / 238; 136 / 231 | 3.25; 2.68; 2.72 |

Each run receipted all 1,279,515 actions, and kept every promise. In the worst, the machine's processors waited 76 s for their host, against at most 13 s in the others. That may be its cause, but it was not shown.

Later fixes, among them `checking = all` ([k-71](../bugs/bug-k-71-a-third-could-spend.md)), were measured in the same way. Each pair of rows ran in turn:

| Commit | p50 / p99 in ms |
|---|---|
| `320b110c` | 142 / 313; 137 / 279; 151 / 471 |
| `35922932` | 156 / 485; 150 / 1,106; 145 / 807 |
| `44199865` | **2,834 / 8,716**; 140 / 315; 153 / 492 |
| `35922932` | 154 / 404; 155 / 791; 144 / 375 |
| `320b110c` | 141 / 684; 140 / 297; 149 / 881 |
| `35922932` with `checking = shared` | **13,500 / 24,117**; 151 / 420; 143 / 442 |
| `320b110c` | 188 / 2,228; 138 / 240; 142 / 303 |
| With all fixes, `891a8cca` | 169 / 893; 171 / 1,073; 143 / 533 |

In the bold runs the processors waited 304 and 671 s for their host. The threads that check signatures take 0.66 of a core with the new default, and 0.26 with the old. In the last pair, the medians are 142 / 303 ms and 2.93 cores against 169 / 893 ms and 3.45 cores, of four. With that default the p99 was worse than version 2's in five turns of six.

This does not measure rents, closed spaces or 300 seats. The entries of single bugs have their own costs, of which [k-79's](../bugs/bug-k-79-a-removed-device-in-a-large-space.md) is the largest that was measured.
