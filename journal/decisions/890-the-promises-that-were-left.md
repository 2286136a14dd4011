# 890: The promises that were left unchecked

Every run of [the check from outside](../../lab/README.md#the-check-from-outside) by a model that wrote none of the product but the mend in [891](../bugs/891-a-lost-table-file.md). [790](790-sixteen-nodes-and-the-worst-third.md) has the earlier ones.
The processes were real, on four shared cores of a machine with 32, at a load average of 60 to 330. So none says anything of speed, and each ran once.

The command is `lab/outside/outside.js run --nodes 4 --rate 15 --set 'event-millis = 150'`, unless the table says otherwise. The first two runs had 100 ms, and that of 16 nodes 250. Each commit had the new trials on top of it.

| Commit | Words | Rows |
|---|---|---|
| f6979ab8 | `--seed 3705840 --seconds 100 --rate 20 --trial full-disks,posts --only 'a disk is nearly full,a disk is full,a start on a nearly full disk,a full disk loses power,all disks are nearly full,all disks are full'` | all 25 kept, but it exited with 1 as it cleaned up (1) |
| f6979ab8 | `--seed 4009762 --seconds 40 --rate 20 --trial bombs` | all 26 kept |
| f6979ab8 | `--seed 6819856 --seconds 70 --trial private,rights,invitations,closed-space,interrupted,distance --only 'slow to hear,pause,cut off from half,kill,slow links here and there'` | **one row failed,** by the new trial (2). Checked again, the same record keeps all 34 |
| f6979ab8 | `--seed 7094972 --seconds 130 --trial month-end,replies,json,feeds,rollback,phases --only 'a rollback of the machine,wrong clock,forge,cut off,empty disk,a long split,power loss everywhere'` | all 33 kept |
| f6979ab8 | `--seed 4698768 --seconds 40 --trial rollback-in-a-stall,distance --control` | all 25 kept |
| f6979ab8 | `--seed 8076613 --trial silent-archive,posts` | all 26 kept |
| 4b82448c | `--seed 3094828 --seconds 60 --trial refusals,enrol-command,far-clocks --only 'fork,a far clock,kill all,flapping links'` | all 29 kept |
| 4b82448c | `--seed 471184 --seconds 30 --trial rescue,catching-up,posts,recall` | all 34 kept |
| 4b82448c | `--seed 576589 --seconds 5 --trial late-disks,catching-up,posts,recall` | all 36 kept |
| 4b82448c | `--seed 4451664 --seconds 70 --trial library,impostor,spent-quotas --only 'forge,withhold,impostor,kill,power loss everywhere'` | **broke off,** by the trial (3) |
| 6e1a21fa | `--seed 5457202 --seconds 80 --trial rotations,long-runs,distance,audit --only 'kill again and again,pause,slow to hear,old disk,power loss,power loss here and there,kill half'` | all 26 kept |
| 6e1a21fa | `--seed 5128517 --seconds 70 --trial damage,bad-links,posts,audit` | **38 was broken** ([891](../bugs/891-a-lost-table-file.md)) |
| 6e1a21fa | `--seed 6328045 --seconds 120 --trial failing-disks,posts,recall,audit` | all 34 kept |
| 3be360c8 | `--seed 2631937 --seconds 10 --trial upgrade,posts` | all 26 kept |
| 08deeb30 | `--seed 4451664 --seconds 70 --trial library,impostor,spent-quotas --only 'forge,withhold,impostor,kill,power loss everywhere'` | **one row failed** (4). The other 28 were kept |
| 08deeb30 | `--seed 5128517 --seconds 70 --trial damage,bad-links,posts,audit` | all 27 kept, but it was too slow to reach the lost table |
| 08deeb30 | `--seed 4793755 --seconds 80 --rate 30 --trial false-forecasts,rotations,posts,recall,distance,audit --only 'kill,pause,slow to hear,empty disk,cut off,power loss,power loss everywhere,split'` | **two rows failed** (5). The other 33 were kept |
| ca611644 | `--seed 2291813 --seconds 80 --trial mirror,posts --only 'forge,pause,empty disk,power loss everywhere,split'` | all 28 kept, with 9,351 events of its webhook |
| ca611644 | `--seed 3864472 --seconds 20 --trial shredding,posts --set 'snapshot-blocks = 16'` | all 26 kept |
| 1b363436 | `--seed 5368037 --seconds 5 --trial late-disks,catching-up,mirror` | all 31 kept |
| 04df6a74 | `--seed 4793755 --seconds 80 --rate 30 --trial false-forecasts,rotations,posts,recall,distance,audit --only 'kill,pause,slow to hear,empty disk,cut off,power loss,power loss everywhere,split'` | all 35 kept |
| 04df6a74 | `--seed 5505705 --seconds 100 --trial crowded,audit` | all 26 kept |
| 04df6a74 | `--seed 2511067 --nodes 16 --seconds 130 --trial rotations --only 'fork,withhold,pause,old disk,kill,power loss everywhere,split'` | all 25 kept. One node each forked, withheld, was paused and had an old disk |
| 69644ef2 | `--seed 1181829 --seconds 25 --rate 20 --trial false-forecasts,long-pauses,rotations,posts,audit` | all 28 kept. A misled node came back by a snapshot without a restart |
| 69644ef2 | `--seed 5128517 --seconds 170 --trial damage,bad-links,posts,audit` | all 27 kept, through 11 kinds of damage and the lost table |
| 69644ef2 | `--seed 2201072 --seconds 8 --trial floods` | all 26 kept |
| 6394c95f | `--seed 4017689 --seconds 10 --trial left-behind,posts` | all 26 kept |
| 6394c95f | `--seed 6141221 --seconds 100 --trial archives,parts,posts,recall,pay-command --only 'lost ledger,old ledger,empty disk,power loss,split,power loss everywhere'` | all 37 kept |
| 6394c95f | `--seed 7818707 --seconds 60 --trial last-signers,archive-power,rotations,posts` | all 25 kept |
| 6394c95f | `--seed 5307376 --seconds 110 --trial parts-and-power,catching-up,posts,recall` | all 35 kept |
| 6394c95f | `--seed 1055517 --seconds 90 --trial whole-again,posts,recall` | all 34 kept |
| b38b3180 | `--seed 4866608 --seconds 50 --trial far-clocks,phases --only 'a far clock,wrong clock'` | all 28 kept |
| b38b3180 | `--seed 2205440816 --seconds 70 --trial full-disks,posts`, with the first run's faults | all 25 kept |
| b38b3180 | `--seed 2205440787 --nodes 7 --seconds 5 --trial mixed-third,rotations` | all 25 kept |
| b38b3180 | `--seed 4445184 --seconds 30 --trial bombs,refusals` | all 28 kept |
| 1b363436 | `scale.js FOLDER 2000 40 50000` | all 8 kept, at a quarter of the normal load. The p99 was 1.7 s, and 1.1 s with a node away. That node missed 80,974 actions, and took 70 s to come back |

## The failures

1. `full-disks` left its file systems mounted, so the folder could not be deleted. It now unmounts them.
2. Nodes refuse a payment by an invitation's key as `frozen`, and no earlier trial had sent one. `invitations` excuses just those payments from the row "nobody else is shut out", and demands that none is done.
3. `spent-quotas` took away the budget of the co-op into which the recorder's leavers move, so two of their actions were rightly refused for good. It now takes another co-op's. Its seed, limits and checks are the same.
4. After a loss of power everywhere, the starved nodes took 37 s to serve. The TypeScript library's read then failed with `Outdated`, since the newest block that it was shown was 38 s old. That is what the manual says it does, and nothing false was returned.
   The trial counts any error as a breach. It was neither changed nor run again.
5. The laboratory's node, which `false-forecasts` holds to an honest node's promises, did not pass on the host's way to the shards and archives. That explains 23 of the 24 complaints, and it now does.
   The other was one question that an ordinary node left unanswered for 5 s, while the recorder ran up to 18 s late.

## Blocks that are undone

Only a fork overturns a forecast, and then rarely, so a real node would hardly ever undo a block under test. The simulator misleads its ledgers, but has no readers on other threads.
`FalseForecasts` therefore misleads a real node at half of its forecasts, by another time and fewer events. Its answers, state hashes and audits were those of the others.

## The manual

The 102 promises of [PROMISES.md](../../lab/PROMISES.md) came through the rewrite word for word. Reading the old pages on security, privacy, known faults, access, money, quotas, history, recovery and operating against the new ones showed one weaker promise:
a node that lags may show a former reader only the state from before the removal. It is back in GUARANTEES.md, and so are these limits:

- A run's row pays a request again if the ledger has forgotten it.
- Any steward can take an unused invitation's account, with its balance.
- A thief with a trustee's first key has that vote.
- A space's feed can carry other spaces' erasures, and an erased text stays in a liar's malformed item.
- An operator can pass other nodes' fair queues, and a few co-ops can delay guardians' votes.
- A node that is filling in lacks some receipts, and no list of what a rescue lost is complete.

The checker's changes for polls, records and sealed references were read at 6394c95f, and leave it as strict. One rule is new: a frozen account may cast a ballot, as 103 promises, so 19's "cannot act" has one more exception.

## Where the promises stand

"Kept" says only that no run here broke it, on the commit that it ran on. Tests aimed at single features found breaches that these runs do not reach: of 63 and 65 by a liar after a rescue, and of 105, 113, 120 and 132.
The trial `mirror`, for one, demands only the events from its first on.

- **Broken, and mended:** 38.
- **Kept:** 1 to 9, 11 to 15, 17, 20 to 22, 24 to 36, 39, 42, 44, 46, 47, 49, 51, 53, 57, 63 to 65, 68, 70, 75, 81, 82, 85, 98, 100 and 115 to 117. The stalls for 32 lasted 40 s at most, and 63 to 65 met no liar.
- **Kept in part:** 10, 16 (from one folder), 18, 19, 23 (TypeScript, and see 4), 37, 40, 43 (sound folders), 45 and 48 (beside an archive), 50 (lost files), 52, 54 to 56, 58, 59 to 61 (four nodes at 2,000 a second),
  66, 69, 72 (no sheets), 74, 79 (not the parity), 80, 88 (one fraction), 99, 110 and 111 (SQLite), 113 (webhooks), and as far as the load reaches 41, 83, 84, 86, 89 to 96, 103 to 107 and 131.
- **Not checked in these runs:** 62, 67, 71, 73, 76 to 78, 87, 97, 101, 102, 108, 112, 114, 118 to 120, 130 and 132. `.ci/release` checks 62, and 790's runs 73, 76 to 78 and 101.
