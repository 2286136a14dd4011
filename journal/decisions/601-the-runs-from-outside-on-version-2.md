# The runs from outside on version 2

Every run of [the check from outside](../../lab/README.md#the-check-from-outside) since `b1de3a53`, by someone who wrote none of the nodes' code. The processes were real, on one machine of 32 cores that others kept busy.
The command is `lab/outside/outside.js run --nodes 4`, followed by the words in the table. The commit is the nodes'. "Kept" says only that this run did not break a row.

| Commit | Command | Result |
|---|---|---|
| 4059dffb | `--seconds 60 --rate 100 --plant`, as in CI | all 23 kept, and all 66 plants found |
| 4059dffb | `--seed 60104 --seconds 40 --rate 80 --trial rescue,catching-up,posts,recall` | all 32 kept. Faults: 1; epochs: 2 |
| 4059dffb | `--seed 60157 --seconds 90 --rate 60 --trial archives,parts,posts,recall,pay-command,audit --only 'lost ledger,old ledger,empty disk,power loss,split,power loss everywhere'` | all 36 kept. Faults: 13; epochs: 1 |
| 263f4a8d | `--seed 60200 --seconds 70 --rate 60 --trial late-disks,posts,recall --plant` | **broke off,** by a mistake in the new trial: it did not name the late disk with `--without`, and the plan was rightly refused |
| 263f4a8d | `--seed 60164 --seconds 130 --rate 70 --trial month-end,replies,json,feeds,distance --only 'wrong clock,forge,kill,cut off,deafen,empty disk,power loss,a long split,power loss everywhere'` | **the feed's row failed,** by the checker: it did not know that a space's feed now has erasures. It now demands them, and the same record keeps all 30. Nodes said `serving` for 5.1 s of each split |
| c186ede9 | `--seed 60040 --seconds 120 --rate 50 --trial parts,catching-up,posts,recall,audit --only 'lost ledger,lost events,lost ledger and events,old ledger,old events,lost last slot,lost first events,lost last events,lost logs,lost CURRENT,power loss everywhere,kill all'` | all 35 kept. Faults: 8; epochs: 1 |
| c186ede9 | `--seed 60003 --nodes 16 --seconds 100 --rate 40 --only 'fork,forge,withhold,empty disk,old disk,power loss,pause,power loss everywhere,split'` | all 24 kept. Faults: 10; epochs: 14; lies proved: 2 |
| c186ede9 | `--seed 60208 --seconds 80 --rate 60 --trial full-disks,posts --only 'a disk is nearly full,a disk is full,a start on a nearly full disk,a full disk loses power,all disks are nearly full,all disks are full'` | all 24 kept, through all six kinds. It then **exited with 1,** since it could not delete a folder that was mounted: give `--dir` |
| c186ede9 | `--seed 60200 --seconds 90 --rate 60 --trial late-disks,posts,recall` | **65 was broken:** two receipts were not listed ([rescue-26](../bugs/rescue-26-a-late-disk-lists-too-little.md)). **The row on halts failed too,** see below. The other 32 were kept |
| c186ede9 | `--seed 60235 --seconds 100 --rate 60 --trial comebacks,rollback,stepping-clocks,posts --only 'new keys on the old disk,an empty disk that loses power again and again,an old disk that loses power again and again,a rollback of the machine,power loss everywhere'` | all 24 kept. Faults: 29; epochs: 19 |
| c186ede9 | `--seed 60097 --nodes 8 --seconds 5 --rate 60 --trial new-roster` | all 24 kept. Faults: 1; epochs: 9 |
| c186ede9 | `--seed 60205 --nodes 7 --seconds 70 --rate 50 --trial late-disks,posts,recall,audit` | **the row on halts failed,** see below. With that halt excused, the same record keeps all 35 |
| c186ede9 | `--seed 60072 --seconds 10 --rate 60 --trial lost-ledgers,catching-up,posts` | **36 was broken** by one status ([603](../bugs/603-the-gate-opened-before-the-ledger.md)). The other 24 were kept |
| c186ede9 | `--seed 60226 --seconds 40 --rate 60 --trial bombs` | all 25 kept. Faults: 2; epochs: 13; lies proved: 1 |
| c186ede9 | `--seed 60159 --seconds 110 --rate 80 --trial parts,catching-up,distance,replies,feeds,posts --only 'slow to hear,slow links,deafen,old ledger,empty disk,slow links here and there,power loss here and there'` | all 29 kept. Faults: 10; epochs: 7 |
| c186ede9 | `--seed 60280 --seconds 5 --rate 60 --trial late-disks,catching-up,posts --control` | all 27 kept. Faults: 1; epochs: 3 |
| c186ede9 | `--seed 60029 --seconds 25 --rate 300 --trial resubmit` | all 25 kept. Faults: 8; epochs: 1 |
| c186ede9 | `--seed 60064 --seconds 5 --rate 40 --trial new-disks-and-power` | all 25 kept. Faults: 5; epochs: 1 |
| ead80be4 | `--seed 60072 --seconds 10 --rate 60 --trial lost-ledgers,catching-up,posts` | with the mend of 603. **Failed:** node 2 ended by SIGHUP while it was paused, as the shell that had started the run exited |
| ead80be4 | `--seed 60056 --seconds 70 --rate 50 --trial parts-and-power,catching-up,posts` | all 26 kept. Faults: 4; epochs: 1. With the mend of 603 |
| c186ede9 | `--seed 60215 --seconds 80 --rate 60 --trial rescue,catching-up,posts,recall` | all 33 kept. Faults: 2; epochs: 13 |
| e96b8eec | `--seed 60072 --seconds 10 --rate 60 --trial lost-ledgers,catching-up,posts` | all 25 kept. Faults: 3; epochs: 1. **The same seed again,** with that mend, on a quieter machine. It is a race, so this shows little |
| e96b8eec | `--seed 60344 --seconds 10 --rate 60 --trial library,enrol-command --only 'forge,kill all'` | all 27 kept. Faults: 1; epochs: 2; lies proved: 1 |
| e96b8eec | `--seed 60293 --seconds 5 --rate 80 --trial upgrade` | all 25 kept. Faults: 2; epochs: 2 |
| e96b8eec | `--seed 60256 --seconds 5 --rate 60 --trial rollback-in-a-stall,distance --control` | all 24 kept. Faults: 1; epochs: 1 |
| c991d825 | `--seed 61003 --nodes 16 --seconds 100 --rate 40 --only 'fork,forge,withhold,empty disk,old disk,power loss,pause,power loss everywhere,split'` | all 24 kept. Faults: 27; epochs: 23; lies proved: 6 |
| c991d825 | `--seed 61280 --seconds 5 --rate 60 --trial late-disks,catching-up,posts,refusals --control` | 28 kept. **The row on halts failed,** see below |
| c991d825 | `--seed 61072 --seconds 10 --rate 60 --trial lost-ledgers,catching-up,posts` | all 25 kept |
| c991d825 | `--seed 61157 --seconds 90 --rate 60 --trial archives,parts,posts,recall,pay-command,audit --only 'lost ledger,old ledger,empty disk,power loss,split,power loss everywhere'` | all 37 kept |

**A late disk said `halted` for two seconds** before it set its ledger aside and started again by itself, so the trial failed that one row. It now says `starting`, as in [operate-36](../bugs/operate-36-a-restart-that-said-halted.md), and `halted` only if it has run out of repairs (`RecoveryTest.aLateDiskSaysThatItIsStartingForAsLongAsThatIsTrue`).

## Where the promises stand

By the numbers of [PROMISE-LIST.md](../../lab/PROMISES.md). The runs had 4 to 16 nodes, and lasted minutes.

- **Broken, and open:** 65, after a loss of power. The README's [known issues](../../README.md#known-issues) break others, in ways that these runs did not try.
- **Broken, and mended:** 36.
- **Kept:** 1 to 9, 11 to 15, 17, 18, 20 to 22, 24 to 29, 33 to 35, 37, 40, 45 to 47, 49, 50, 53, 63, 64, 68 and 70.
- **Kept, as far as one trial each goes:** 10, 44, 30 (a rollback while the network moves, and a declared one in a stall), 32 (four nodes), 39, 41, 42, and 51 (receipts go on; the nodes' logs were not read).
- **Kept in part:** 16 (from one folder), 19 (not the first halt), 23 and 66 (the TypeScript library), 31 (convictions), 38 (lost files), 43 (sound folders), 48 (a voted number), 52 (archives), 56 (the quota for failures),
  69 (as far as the households' quarrels reach), 74 (answers, not speed), and 75 (5.1 s, by a busy recorder's clock).
- **62:** the README's tour was run word for word at c186ede9, and did what it says. The manual is followed by `.ci/release`.
- **Not checked from outside:** 54, 55, 57, 58, 67 and 71 to 73. **Nor 59 to 61:** `scale.js` measures time, and the load average was 100 to 220 while there was time for it.
- **Planned and not run, for lack of time:** `losers`, `last-signers`, `archive-power`, `damage`, `new-disks`, `release`, `hand-over`, `bad-links` and `spent-quotas`.
