# 692: The runs from outside on the new order, state and history

Every run of [the check from outside](../../lab/README.md#the-check-from-outside) by someone who wrote none of 610 to 690. [601](601-the-runs-from-outside-on-version-2.md) has the earlier ones.
The processes were real, on 8 of 32 cores, at a load average of 40 to 285. So there were few runs, and none says anything of speed.
The command is `lab/outside/outside.js run --nodes 4`, followed by the words in the table. A "+" is that commit with the release by seals merged in, which landed as 756426f0.

| Commit | Command | Result |
|---|---|---|
| 5fcd5ecd | `--seconds 60 --rate 100 --plant`, as in CI | all 24 kept, and all 73 plants found |
| 5fcd5ecd+ | `--seed 71001 --seconds 130 --rate 40 --trial crowded,audit` | all 25 kept, with 34,000 accounts. Four kills and two losses of power fell in a write to the ledger during a snapshot, by difference or whole. The record does not say which of them met the install |
| 5fcd5ecd+ | `lab/move VERSION-1 running` | **hung** ([693](../bugs/693-a-wait-for-the-upgrade-that-never-ended.md)). Helped on by hand, all seven moved. Four had shown every receipt and statement that they were asked for when the run was ended to free the machine. **The pause was about 40 s,** of which the restarts took 30 |
| ba3226e9+ | `IDLE=60000 lab/move VERSION-1 killed` | passed, with 28,016 receipts of version 1 and 28,008 of version 2, and all audits. **No kill fell in the conversion:** the script gave up on a node once it was ready, which is before the first block |
| ba3226e9+ | `--seed 71205 --seconds 5 --rate 40 --trial late-disks,catching-up,posts,recall` | all 35 kept, the row on halts and promise 65 among them. A first start was ended within a minute, to free the machine |
| 962833bf | `--seed 71303 --seconds 100 --rate 40 --trial private,parts,catching-up,posts,recall --only 'lost ledger,old ledger,old disk,pause,cut off,split,power loss everywhere'` | all 35 kept. Faults: 12; epochs: 20. The control of `private` has not run |
| a893e681 | `IDLE=60000 RATE=100 lab/move VERSION-1 running` | passed, with both mends: 11,942 receipts of version 1 and 6,044 of version 2, and all audits. Five nodes were killed in the conversion, as their stacks showed it. The longest pause was 18.7 s |
| a893e681 | `--nodes 16 --seed 71603 --seconds 100 --rate 30 --only 'fork,forge,withhold,empty disk,old disk,power loss,pause,power loss everywhere,split'` | **no verdict:** it was ended to free the machine, before its last reads. Its 6,905 actions, 11 faults and 19 epochs break no row. The forger halted at a block that had one position more than its own, as in [362](362-the-benchmarks-up-to-b8db2d5.md); no honest node did |

A node on an empty disk took 40 s to fetch its shards of 53 small periods. Whether that is the machine or the repairs' ration was not found out.

## The recorder's pairings

Blocks come more often, and the recorder verifies a certificate of each. It now checks those that have waited together, with random weights, and one by one if that fails.
In one run of 60 at once that took 18 ms of processor time each, where it took 43. Verifying fewer, or slowing the nodes, would have weakened the check. CI's run passed without it too, with checks up to 3.4 s late.

## Where the promises stand

By the numbers of [PROMISE-LIST.md](../../lab/PROMISES.md). "Kept" says only that no run broke it.

- **Broken, and mended:** 73, by the hang. Its 30 s were missed in one run, on a starved machine, and met in the other.
- **Kept:** 1 to 9, 11 to 14, 17, 20 to 22, 27 to 29, 34 to 36, 46, 47, 49, 68 and 70.
- **Kept, as far as one trial each goes:** 63 to 65.
- **Kept in part:** 10 and 43 (true receipts and sound folders), 15 (not the command), 18 (within a month), 19, 31, 38 (a lost or old ledger), 40 (the move), 45 and 48 (beside an archive), 52 (archives), 56, 66 (the TypeScript library),
  69, 78 (beside archives), 80 (six kinds of request), and 83, 84 and 86 (as far as the load reaches).
- **Not checked in these runs:** 16, 23 to 26, 30, 32, 33, 37, 39, 41, 42, 44, 50, 51, 53 to 55, 57 to 62, 67, 71, 72, 74 to 77, 79, 81, 82, 85 and 87.
- **To run next:** 16 nodes to the end, and the trials `rescue`, `no-archive`, `failing-disks` and `full-disks`.
