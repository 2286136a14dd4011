# The runs from outside on version 1

Every run of [the check from outside](../../lab/README.md#the-check-from-outside) up to `b1de3a53`, as it was recorded then. Those on version 2 are in [601](601-the-runs-from-outside-on-version-2.md).
All were on one machine of 32 cores that others kept busy. The commit is the nodes'.

## Against the numbered list

The command is `lab/outside/outside.js run`, followed by the words in the table. No runner wrote the nodes' code. "Kept" says only that this run did not break a row.

**Where the promises stand.** At cc4c21c4, 19 runs of 4 to 8 nodes kept every row, and 14 more were not made: see the first table. The rest of this summary is of earlier code.
The runs from 45d05f8c to 69e5d6fd found two new faults in the nodes, and showed a known one to be wider. They had 4 to 16 nodes, and lasted minutes. Three are of 6dc4756a and one of 69e5d6fd.

- **Broken at 73239fa6:** 1 to 3, 27 and 37, by a loss of power after new disks; 26 and 36, by lost ledgers. Both are described under the second table, and their trials kept all at cc4c21c4. The lists below hold for the other runs.
- **Broken before that:** 36. An emptied node that is catching up could give a true but old proof that an action is closed. That is [mended](../bugs/door-31-a-closed-proof-before-catching-up.md): whoever mended it then ran `losers` with both seeds, and all was kept. So it was with new seeds, and under `catching-up`.
- **Broken by earlier runs, and now kept by the same trials with new seeds:** 37 and 38 (a lost log), 45 and 46 (a wasteful archive, a far one, thin uplinks), and 52. The audit of a folder with a lost log, which broke 43, was not tried again.
- **Also kept from 45d05f8c on:** 1 to 7, 9, 11, 12, 14, 15, 17, 18, 20 to 22, 24, 25, 27 to 29, 33 to 35, 47 to 53, 57. In part: 8 (changes by the order), 13 (samples), 19 (not the first halt), 23 (the TypeScript library), 26 (`/ready`),
  31 (convictions), 32 (four nodes), 40 (honest operators), 43 (sound folders), and 56 (the quota for failures).
- **Kept at 73239fa6, as far as one trial each goes:** 10, 16, 41 (joining, leaving, new keys), 42, 44, 54 and 55 (floods by strangers), and 58.
- **Kept only on earlier code:** the tour of 62, as far as the lists below say. 30 and 39 were kept at 9e9aa2ff.
- **Still broken, in ways that these runs did not try:** 28 and 32 by hoards in a large roster (order-6), 28 by an enemy that delays honest links (known-3), 29 by an undeclared rollback in a stall (known-2),
  and 55 and 56 within one co-op, by its steward or many of its members (load-15). The README's [known issues](../../README.md#known-issues) have these and the other open bugs.
- **Checked only scaled down:** 59 to 61, with four nodes at normal load, and an absence too short for a snapshot.
- **Not checked:** the manual of 62, and what is [listed at the end](../../lab/README.md#the-check-from-outside).

**From 9e9aa2ff to cc4c21c4,** by someone who wrote none of the nodes' code. These are all 35 runs, and one of them is of older nodes. Unless a row says otherwise it had `--nodes 4`.

| Commit | Command | Result |
|---|---|---|
| cc4c21c4 | `--seed 95009 --rate 50 --trial texts-in-turn,recall` | all 32 kept |
| cc4c21c4 | `--seed 95021 --seconds 40 --rate 400 --trial far-archive` | all 25 kept |
| cc4c21c4 | `--seed 95029 --seconds 25 --rate 300 --trial resubmit` | all 24 kept |
| cc4c21c4 | `--seed 95033 --rate 50 --trial texts-in-turn,recall,release --control` | all 35 kept |
| cc4c21c4 | `--seed 95040 --seconds 150 --rate 50 --trial parts,catching-up,posts,recall,audit --only 'lost ledger,lost events,lost ledger and events,old ledger,old events,lost last slot,lost first events,lost last events,lost tables,lost logs,lost CURRENT,power loss everywhere,kill all'` | all 34 kept |
| cc4c21c4 | `--seed 95056 --seconds 130 --rate 50 --trial parts-and-power,catching-up,posts,recall` | all 33 kept |
| cc4c21c4 | `--seed 95064 --seconds 5 --rate 40 --trial new-disks-and-power` | all 24 kept |
| cc4c21c4 | `--seed 95072 --seconds 10 --rate 60 --trial lost-ledgers,catching-up,posts` | all 24 kept |
| cc4c21c4 | `--seed 95080 --seconds 20 --rate 100 --trial losers,catching-up` | all 24 kept |
| cc4c21c4 | `--seed 95089 --seconds 15 --rate 200 --trial new-disks,recall,release` | all 34 kept |
| cc4c21c4 | `--seed 95097 --nodes 8 --seconds 5 --rate 60 --trial new-roster` | all 23 kept |
| cc4c21c4 | `--seed 95104 --seconds 40 --rate 80 --trial rescue,catching-up,posts,recall` | all 32 kept |
| cc4c21c4 | `--seed 95113 --seconds 15 --rate 150 --trial own-node,recall` | all 31 kept |
| cc4c21c4 | `--seed 95139 --nodes 7 --seconds 110 --rate 50 --trial parts,catching-up,posts,recall --only 'fork,fork bomb,forge,withhold,lost ledger,old ledger,empty disk,power loss everywhere,split'` | all 33 kept |
| cc4c21c4 | `--seed 95148 --seconds 100 --rate 100 --plant` | all 23 kept, and all 66 plants found |
| cc4c21c4 | `--seed 95157 --seconds 90 --rate 60 --trial archives,parts,posts,recall,pay-command,audit --only 'lost ledger,old ledger,empty disk,power loss,split,power loss everywhere'` | all 36 kept |
| cc4c21c4 | `--seed 95164 --seconds 130 --rate 70 --trial month-end,replies,json,feeds --only 'wrong clock,forge,kill,cut off,empty disk,power loss,a long split,power loss everywhere'` | all 29 kept |
| cc4c21c4 | `--seed 95243 --seconds 60 --rate 60 --trial last-signers,archive-power,posts` | all 23 kept |
| cc4c21c4 | `--seed 95261 --seconds 30 --rate 100 --trial lying-archive,posts,recall` | all 32 kept |
| e7ee07b0 | `--seed 92293 --seconds 140 --rate 60 --trial failing-disks,posts,recall,audit` | all 32 kept |
| e7ee07b0 | `--seed 92297 --seconds 10 --rate 80 --trial left-behind,posts` | **broke off:** the version was not voted in within 120 s. The recorder was up to 43 s behind |
| e7ee07b0 | `--seed 92305 --seconds 10 --rate 60 --trial lost-files` | all 24 kept |
| e7ee07b0 | `--seed 92313 --nodes 6 --seconds 90 --rate 50 --trial comings-and-goings,posts` | all 23 kept |
| 9e9aa2ff | `--seed 91157 --seconds 90 --rate 60 --trial archives,parts,posts,recall,pay-command,audit --only 'lost ledger,old ledger,empty disk,power loss,split,power loss everywhere'` | all 36 kept |
| 9e9aa2ff | `--seed 91197 --seconds 70 --rate 60 --trial damage,bad-links,posts,audit` | all 25 kept |
| 9e9aa2ff | `--seed 91200 --seconds 80 --rate 60 --trial full-disks,posts --only 'a disk is nearly full,a disk is full,a start on a nearly full disk,a full disk loses power,all disks are nearly full,all disks are full'` | all 23 kept |
| 9e9aa2ff | `--seed 91226 --seconds 40 --rate 60 --trial bombs` | all 24 kept |
| 9e9aa2ff | `--seed 91235 --seconds 90 --rate 60 --trial comebacks,rollback,stepping-clocks,posts --only 'new keys on the old disk,an empty disk that loses power again and again,an old disk that loses power again and again,a rollback of the machine,power loss everywhere'` | all 23 kept |
| 9e9aa2ff | `--seed 91243 --seconds 60 --rate 60 --trial last-signers,archive-power,posts` | **"P6 a fault costs only time" failed:** a node said `halted` as it started again of itself, and served a second later ([operate-36](../bugs/operate-36-a-restart-that-said-halted.md)) |
| 9e9aa2ff | `--seed 91251 --seconds 60 --rate 60 --trial hand-over,bad-links,posts` | all 23 kept |
| 9e9aa2ff | `--seed 91261 --seconds 30 --rate 100 --trial lying-archive,posts,recall` | **broke off** before any fault: the trial was not ready in 120 s. The recorder was up to 15 s behind |
| 9e9aa2ff | `--seed 91320 --seconds 15 --rate 60 --only 'old disks everywhere'` | **the recorder crashed** in a pay run. Its record, checked afterwards, breaks P1 and P2, as this fault must |
| 9e9aa2ff | `--seed 91148 --seconds 100 --rate 100 --plant` | all 23 kept, and all 66 plants found |
| 9e9aa2ff | `--seed 89272 --seconds 5 --rate 30 --trial lost-ledgers,catching-up` | all 24 kept, to try the mended checker. Dated in the former way, the same record fails 122 times |
| 73239fa6 | `--seed 85248 --seconds 5 --rate 30 --trial lost-ledgers,catching-up` | **broken, as it must be:** the mended checker still finds rescue-21, in 34 old reads |

- **Not run at cc4c21c4, for lack of time:** 14 of the 33 that were planned. They are sixteen nodes, `parts` with single files and with short epochs, `shredding`, `erasures`, `library`, `refusals`, `floods`, `upgrade`, `damage`, `full-disks`, `comebacks`, `bombs` and `hand-over`.
- **The two runs that broke off count as failed.** `left-behind` was not run again.
- **The checker now tells a restarted node's replies from its former process's by their connection** (e7ee07b0). Reads over HTTP, in `json`, are still dated by when they were verified.
- **Under `parts` and `parts-and-power`,** a node that has lost single files is excused every later halt in that run.

**From 73239fa6 to 69e5d6fd,** by someone who wrote none of the nodes' code. These are all 37 runs. Unless a row says otherwise it had `--nodes 4`.

| Commit | Command | Result |
|---|---|---|
| 73239fa6 | `--seed 85056 --seconds 20 --rate 100 --trial losers,catching-up` | all 24 kept |
| 73239fa6 | `--seed 85048 --seconds 10 --rate 60 --trial lost-ledgers,catching-up,posts` | **36 and 26 were broken:** 102 old reads, and `serving` at position 0. See below |
| 73239fa6 | `--seed 85248 --seconds 5 --rate 30 --trial lost-ledgers,catching-up` | **the same:** 57 old reads |
| 73239fa6 | `--seed 85258 --seconds 20 --rate 100 --trial losers,catching-up,distance` | all 24 kept |
| 73239fa6 | `--seed 85040 --seconds 150 --rate 50 --trial parts,catching-up,posts,recall,audit --only 'lost ledger,lost events,lost ledger and events,old ledger,old events,lost last slot,lost first events,lost last events,lost tables,lost logs,lost CURRENT,power loss everywhere,kill all'` | all 34 kept |
| 73239fa6 | `--seed 85240 --seconds 10 --rate 60 --trial lost-ledgers,catching-up,posts --control` | all 24 kept |
| 73239fa6 | `--seed 85159 --seconds 120 --rate 50 --trial parts,catching-up,distance,posts,recall --only 'lost ledger,lost events,old ledger,old events,empty disk,old disk,power loss here and there,kill half,flapping links'` | all 33 kept |
| 73239fa6 | `--seed 85009 --rate 50 --trial texts-in-turn,recall` | all 32 kept |
| 73239fa6 | `--seed 85033 --rate 50 --trial texts-in-turn,recall,release --control` | all 35 kept |
| 73239fa6 | `--seed 85021 --seconds 40 --rate 400 --trial far-archive` | **both rows of the far archive failed:** nothing by its number in 129 s. The recorder, which carries that link, was starved |
| 73239fa6 | `--seed 85065 --seconds 15 --rate 200 --trial new-disks,recall,release` | all 34 kept |
| 73239fa6 | `--seed 85073 --nodes 8 --seconds 5 --rate 60 --trial new-roster` | all 23 kept |
| 73239fa6 | `--seed 85029 --seconds 25 --rate 300 --trial resubmit` | **failed:** the starved recorder did not see a node serve in 120 s. The node said so after 39 s |
| 73239fa6 | `--seed 85089 --seconds 15 --rate 150 --trial own-node,recall` | all 31 kept |
| 73239fa6 | `--seed 85104 --seconds 70 --rate 20 --trial erasures --only forge` | all 23 kept; 3 lies proved |
| 73239fa6 | `--seed 85096 --seconds 20 --rate 100 --trial shredding,posts --set 'snapshot-blocks = 16'` | all 24 kept |
| 73239fa6 | `--seed 86240 --seconds 130 --rate 50 --trial parts-and-power,catching-up,posts,recall` | **broke off** at its third fault, since two nodes had already lost their ledgers in that way. Two rows of 36 failed too, on replies from before a restart that the starved recorder logged after it |
| 73239fa6 | `--seed 86253 --seconds 90 --rate 50 --trial parts,posts,recall,audit --only 'lost first events,lost last events,lost tables,lost logs,lost CURRENT'` | all 33 kept |
| 73239fa6 | `--seed 87256 --seconds 5 --rate 40 --trial new-disks-and-power` | **all four ledgers were gone,** and no receipt came again. See below |
| 73239fa6 | `--seed 87328 --seconds 5 --rate 40 --trial new-disks-and-power --control` | **failed four rows:** the starved recorder did not see a node serve in 120 s, broke off, and so had no final order |
| 73239fa6 | `--seed 85003 --nodes 16 --seconds 90 --rate 40 --only 'fork,forge,withhold,empty disk,old disk,power loss,pause,power loss everywhere,split'` | all 23 kept; 3 lies proved |
| 73239fa6 | `--seed 85328 --seconds 5 --rate 40 --trial new-disks-and-power --control` | all 24 kept |
| 73239fa6 | `--seed 85029 --seconds 25 --rate 300 --trial resubmit` | all 24 kept. **A second try,** on cores of its own |
| 73239fa6 | `--seed 85021 --seconds 40 --rate 400 --trial far-archive` | all 25 kept. **A second try,** on cores of its own |
| 73239fa6 | `--seed 85124 --seconds 100 --rate 100 --plant` | all 23 kept; 1 lie proved, and all 65 plants found |
| 73239fa6 | `--seed 85080 --seconds 40 --rate 80 --trial rescue,catching-up,posts,recall` | all 32 kept |
| 73239fa6 | `--seed 85144 --seconds 80 --rate 60 --trial library,impostor,spent-quotas --only 'forge,withhold,impostor,kill,power loss everywhere'` | all 27 kept; 1 lie proved |
| 73239fa6 | `--seed 85140 --seconds 130 --rate 70 --trial month-end,replies,json,feeds --only 'wrong clock,forge,kill,cut off,empty disk,power loss,a long split,power loss everywhere'` | all 29 kept |
| 73239fa6 | `--seed 85164 --seconds 60 --rate 60 --trial refusals,enrol-command,far-clocks --only 'fork,a far clock,kill all,flapping links'` | all 27 kept; 2 lies proved |
| 73239fa6 | `--seed 85184 --seconds 8 --rate 60 --trial floods` | all 24 kept |
| 73239fa6 | `--seed 85193 --seconds 10 --rate 80 --trial upgrade,posts` | all 24 kept |
| 73239fa6 | `--seed 88064 --seconds 5 --rate 40 --trial new-disks-and-power` | **the same:** all four ledgers were gone |
| 73239fa6 | `--seed 88139 --nodes 7 --seconds 110 --rate 50 --trial parts,catching-up,posts,recall --only 'fork,fork bomb,forge,withhold,lost ledger,old ledger,empty disk,power loss everywhere,split'` | all 33 kept; 3 lies proved |
| 6dc4756a | `--seed 89272 --seconds 5 --rate 30 --trial lost-ledgers,catching-up` | **"P6 no word from an old state" failed** 26 times, by the checker: all were replies of the former processes, logged before the new ones listened. The other 23 were kept |
| 6dc4756a | `--seed 89072 --seconds 10 --rate 60 --trial lost-ledgers,catching-up,posts` | all 24 kept |
| 6dc4756a | `--seed 89056 --seconds 130 --rate 50 --trial parts-and-power,catching-up,posts,recall` | all 33 kept |
| 69e5d6fd | `--seed 87256 --seconds 5 --rate 40 --trial new-disks-and-power` | all 24 kept, with the mend of rescue-23 |

- **A node that came back on an empty disk lost its whole ledger at its next loss of power** ([rescue-23](../bugs/rescue-23-a-new-ledgers-folder.md)). It made `data/ledger`, and never synced the folder that holds it. After disks were replaced in turn, one emulated loss of power took every ledger.
  One node alone just fetches everything again, which is why no earlier run failed. With a restart in between (`--control`) nothing was lost.
- **[rescue-21](../bugs/rescue-21-lost-ledgers-answer-from-the-past.md) was wider than was known.** Two nodes of four were enough, and so were old ledgers, and logs that were never trimmed. With its mend, at 6dc4756a, no old read came.
- **Four runs starved their recorder,** since further runs were put on their cores: one check of a signature took 7, 12, 79 and 94 s. They count as failed. 85021 and 85029 were made once more, unchanged, on cores of their own.
- **The checker has limits.** It dates an answer by when it was verified, so a recorder that lags can blame a new process for an old one's reply (86240, 89272). That was mended later. Its model takes every account to exist, so it also calls a true read at position 0 wrong.
  Without `recall` it compares state hashes only among nodes, and it lets *closed* pass for an applied action. A second script read 13 good records: each hash at a block's end was that block's root, and each such *closed* was of a released block.
- **Not drawn:** a loss of the ledger's tables, since the one such fault found none. The new trials have since had a second reader.

**From 19b92fac to 32ee67be,** by someone who wrote none of the nodes' code. These are all 27 runs, three at a time. Unless a row says otherwise it had `--nodes 4`.

| Commit | Command | Result |
|---|---|---|
| 19b92fac | `--seed 74120 --seconds 90 --rate 60 --trial library,impostor,spent-quotas --only 'forge,withhold,impostor,kill,power loss everywhere'` | all 27 kept; 1 lie proved |
| 19b92fac | `--seed 74103 --nodes 7 --seconds 130 --rate 60 --trial posts,recall --only 'forge,fork,fork bomb,withhold,empty disk,old disk,power loss everywhere,split'` | all 31 kept; 1 lie proved |
| 19b92fac | `--seed 74117 --seconds 100 --rate 70 --trial archives,posts,recall,pay-command,audit --only 'kill,empty disk,old disk,power loss,split,power loss everywhere'` | all 35 kept |
| 19b92fac | `--seed 74144 --seconds 40 --rate 80 --trial rescue,posts,recall` | all 31 kept, through one rescue |
| 19b92fac | `--seed 74131 --seconds 140 --rate 60 --trial failing-disks,posts,recall,audit` | all 32 kept, through all 12 kinds of failure |
| 19b92fac | `--seed 74157 --seconds 15 --rate 120 --trial new-disks,recall,release` | all 34 kept |
| dcbcbba1 | `--seed 74164 --seconds 130 --rate 80 --trial month-end,replies,json,feeds --only 'wrong clock,forge,kill,cut off,empty disk,power loss,a long split,power loss everywhere'` | all 29 kept; 1 lie proved |
| dcbcbba1 | `--seed 74173 --seconds 60 --rate 50 --trial erasures,posts --only forge` | all 23 kept; 3 lies proved |
| dcbcbba1 | `--seed 74186 --seconds 40 --rate 60 --trial bombs` | all 24 kept |
| dcbcbba1 | `--seed 74207 --nodes 10 --seconds 110 --rate 50 --only 'fork,fork bomb,withhold,forge,empty disk,pause,split,kill all'` | all 23 kept; 3 lies proved |
| dcbcbba1 | `--seed 74193 --rate 50 --trial texts-in-turn,recall` | all 32 kept |
| dcbcbba1 | `--seed 74213 --seconds 90 --rate 70 --trial damage,posts,audit` | all 25 kept |
| fe2e2a1a | `--seed 74241 --seconds 50 --rate 80 --trial disks-in-turn,posts,archive-power` | all 23 kept |
| fe2e2a1a | `--seed 74221 --seconds 15 --rate 80 --trial recall,twice-with-archives,posts` | all 32 kept |
| fe2e2a1a | `--seed 74232 --seconds 15 --rate 80 --trial shredding,posts --set 'snapshot-blocks = 16'` | all 24 kept |
| fe2e2a1a | `--seed 74255 --seconds 90 --rate 70 --trial rescue,posts,recall` | **"P6 no answer before catching up" was broken** once: see below. The other 30 were kept |
| fe2e2a1a | `--seed 74263 --seconds 110 --rate 60 --trial comebacks,posts --only 'old disk,empty disk,cut off from half,power loss,power loss everywhere,kill all'` | all 23 kept |
| fe2e2a1a | `--seed 74275 --seconds 90 --rate 60 --trial hand-over,posts` | all 23 kept |
| fe2e2a1a | `--seed 74284 --seconds 110 --rate 100 --plant` | all 23 kept, and all 65 plants found |
| 7ff92ea9 | `--seed 74304 --seconds 20 --rate 100 --trial losers` | **"P6 no answer before catching up" was broken** 9 times. The other 22 were kept |
| 7ff92ea9 | `--seed 74255 --seconds 90 --rate 70 --trial rescue,posts,recall` | all 31 kept. It was a try at repeating the breach, and clears nothing |
| 7ff92ea9 | `--seed 74291 --nodes 7 --seconds 110 --rate 60 --trial posts --only 'fork,fork bomb,withhold,forge,empty disk,old disk,split,power loss everywhere'` | all 23 kept; 3 lies proved |
| 7ff92ea9 | `--seed 74304 --seconds 20 --rate 100 --trial losers --control` | all 23 kept |
| 7ff92ea9 | `--seed 74312 --seconds 20 --rate 100 --trial losers` | **"P6 no answer before catching up" was broken** 8 times. The other 22 were kept |
| 32ee67be | `--seed 74335 --seconds 40 --rate 70 --trial rescue,posts,recall` | all 31 kept, through one rescue |
| 32ee67be | `--seed 74344 --seconds 80 --rate 60 --trial library,spent-quotas --only 'fork bomb,old disk,power loss,kill all'` | all 26 kept; 1 lie proved |
| 32ee67be | `--seed 74327 --seconds 80 --rate 60 --trial posts,recall,audit --only 'fork,forge,withhold,empty disk,old disk,power loss everywhere,split'` | all 32 kept; 1 lie proved |

- **An emptied node answered before it had caught up, which breaks 36.** It takes actions while it replays. If the replay then uses an action's number, it gives the proof of that from its old state, while its status says `catching up`.
  Those proofs were true, and nothing was lost. By reading, `Reads.serve` concludes a taken action before it asks whether the node serves. `losers` was written to show it, with one faulty node at a time.
- **`failing-disks` now excuses a halt or an exit only if a call of that node's had failed, and it names that error.** 74131 ran so. With other reasons put into its record, or no failed calls, all 13 halts and 9 exits were found.
  Only its author has checked this change. The trial still does not demand that any call fails, and a seed does not repeat its draws.

**At 9cbb164e,** by someone who wrote none of the nodes' code. The first nine are the commands that first showed promises-1 to 4 and 6 to 11, with their seeds. Unless a row says otherwise it had `--nodes 4`.

| Command | Result |
|---|---|
| `--seed 9161 --rate 50 --trial texts-in-turn,recall` | all 32 kept |
| `--seed 9009 --seconds 15 --rate 200 --trial new-disks,recall` | all 31 kept |
| `--seed 9089 --rate 50 --trial texts-in-turn,recall,release --control` | all 35 kept |
| `--seed 9081 --nodes 8 --seconds 5 --rate 60 --trial new-roster` | all 23 kept |
| `--seed 9025 --seconds 15 --rate 150 --trial own-node,recall` | all 31 kept |
| `--seed 9189 --seconds 40 --rate 400 --trial far-archive` | all 25 kept |
| `--seed 9013 --seconds 25 --rate 300 --trial resubmit` | all 24 kept |
| `--seed 9112 --seconds 20 --rate 100 --trial shredding,posts --set 'snapshot-blocks = 16'` | all 24 kept |
| `--seed 9184 --seconds 70 --rate 20 --trial erasures --only forge` | all 23 kept; 4 lies proved |
| `--seed 63131 --nodes 16 --seconds 100 --rate 50 --trial twins --only 'twins,fork,empty disk,power loss,forge,power loss everywhere,split'` | all 23 kept, through 9 faults and 15 epochs; 3 lies proved |
| `--seed 63115 --seconds 120 --rate 60 --trial last-signers,bad-links,posts` | all 23 kept, through three losses of the last signers |
| `--seed 63125 --seconds 120 --rate 60 --trial archive-power,stepping-clocks,twins,posts,recall --only 'twins,empty disk,power loss everywhere,split'` | all 31 kept. The archive lost power 8 times |
| `--seed 63101 --seconds 140 --rate 60 --trial failing-disks,posts,recall,audit` | all 32 kept, through 8 of its 12 kinds of failure, **at the third try** |
| `lab/outside/scale.js FOLDER 8000 150`: 2 million members, 0.05 GB of posts, no archive | all 8 kept. 8,028 actions a second with a p99 of 0.22 s; 8,020 and 0.51 s with one node down. That node missed 1.2 million, replayed them, and served after 32 s |

- **`failing-disks` was wrong twice.** First its shim gave another error than it was told to, and the run was ended. Then "P6 a fault costs only time" failed: a node halted on its failed sync only at its next write,
  after the trial had looked, so nobody started it again. The trial now does so once, whenever the node halts. Its limits are the same, but the seed then drew partly other nodes. A second reader agreed that the trial had been wrong, but found that it excused a halt for any reason: see above.
- **`twins` showed nothing, and is not in the repository.** Its copy of a node did not start in one run, and reached too few peers to sign in the other.
- **The waits of `scale.js` are those of one member,** who turns at once from a node that is down. The load's own clients wait 2 s first, and their p99 was 2.2 s. None was given up.

**Before that,** by someone who wrote none of the nodes' code. Each was run once, but for two that were started wrongly. Unless a row says otherwise it had `--nodes 4`.

| Commit | Command | Result |
|---|---|---|
| 45d05f8c | 17284, with its command below and the changed `month-end` | all 29 kept. Each of ten tenants paid once in each month |
| 45d05f8c | `--seed 52113 --seconds 10 --rate 60 --trial lost-files` | all 24 kept |
| 45d05f8c | `--seed 52125 --seconds 40 --rate 120 --trial wasteful-archive,posts,recall` | all 32 kept |
| 45d05f8c | `--seed 52135 --nodes 7 --seconds 170 --rate 80` | all 23 kept, through 18 faults and 34 epochs; 1 lie proved. It drew no forger |
| 45d05f8c | `--seed 52145 --seconds 15 --rate 80 --trial twice,posts,recall` | **"P8 the archives pass the audit at last" failed,** by the order of the trials: see below. The other 31 were kept |
| 3fced52b | the same with `--trial recall,twice,posts` | all 32 kept |
| 3fced52b | `--seed 52205 --seconds 15 --rate 80 --trial recall,twice-with-archives,posts` | all 32 kept. **A first try broke off** before any fault, and so failed four rows: without `JAVA_HOME`, Maven could not start |
| 3fced52b | `--seed 52152 --seconds 40 --rate 100 --trial rescue,posts,recall` | all 31 kept, through one rescue |
| 3fced52b | `--seed 52165 --seconds 60 --rate 60 --trial erasures,posts --only forge` | all 23 kept; 4 lies proved, and the archive held none of 5,134 erased texts |
| 3fced52b | `--seed 52173 --seconds 110 --rate 80`, and otherwise as 28149 below: three archives, and pruning | all 35 kept |
| 3fced52b | `--seed 52183 --nodes 7 --seconds 120 --rate 70`, and otherwise as 28177 below: a forger and a forker | all 31 kept; 2 lies proved |
| 3fced52b | `--seed 52193 --rate 50 --trial texts-in-turn,recall` | all 32 kept |
| 3fced52b | `--seed 52213 --seconds 100 --rate 80 --trial damage,posts` | all 24 kept, through 13 kinds of damage |
| 3fced52b | `--seed 52221 --seconds 15 --rate 80 --trial shredding,posts --set 'snapshot-blocks = 16'` | all 24 kept. A day later by the clocks, no node's files held an erased text |
| 8cc7dc62 | `--seed 52237 --seconds 40 --rate 200 --trial far-archive` | all 25 kept |
| 8cc7dc62 | `--seed 52247 --seconds 130 --rate 100` | all 23 kept, through 11 faults and 38 epochs |

- **`recall` must be named before `twice`,** since only `recall` waits for the archive. In the first 52145 the audit met an archive that had been started empty 5 s before, and said that it had written no progress yet.
  It had caught up 17 s later, and that same folder passes `commons audit`.
- **`month-end` now has five leases that begin before the faults, and five that begin under them.** In the record of 17284 it found a planted second collection and a planted refusal, for both kinds and both months.
  It excuses one thing that it did not at 821029b4: a later lease of which no collection at all was ordered in the first month. It takes the months from the checker's clock, so a record must be checked in the month of its run.

**Before the last mends.** Each was run once, by someone who wrote none of the nodes' code. Unless a row says otherwise it had `--nodes 4`.

| Commit | Command | Result |
|---|---|---|
| 821029b4 | `--seed 41273 --seconds 10 --rate 60 --trial lost-files`, and 41321 with `--seconds 5` | **"P1 a node that is ready has all that is not released" was broken** both times. After the loss of the older of RocksDB's two logs, a node was ready without hundreds of blocks. `commons audit`, which was tried after the first, passed it. The control kept all 24 |
| 821029b4 | `--seed 41357 --seconds 40 --rate 120 --trial wasteful-archive,posts,recall`, and 41285 | **"P8 each node gives what the archive holds" was broken** both times: a second archive's padded catalogue spent the nodes' ration. Some node gave each thing. The control kept all 32 |
| 821029b4 | `--seed 41229 --seconds 40 --rate 120 --trial lying-archive,posts,recall`; 41453 at f0427c43 | all 32 kept, both times |
| 821029b4 | `--seed 41211 --seconds 120 --rate 80 --trial whole-again,posts,recall`; 41397 for 110 s at f0427c43 | all 32 kept, both times. Only the second asked each node for statements |
| 821029b4 | `--seed 41240 --seconds 100 --rate 60 --trial library,impostor,spent-quotas --only 'forge,withhold,impostor,kill,power loss everywhere'` | all 27 kept. The library made 158 payments, and was told 74 lies by its first node |
| 821029b4 | `--seed 41257 --seconds 10 --rate 80 --trial left-behind,posts` | all 24 kept |
| 821029b4 | `--seed 41298 --seconds 50 --rate 60 --trial bombs` | all 24 kept. No node reported more than 295 events |
| 821029b4 | `--seed 41309 --seconds 80 --rate 80 --trial bucket,posts,recall` | all 33 kept |
| 821029b4 | 17284 and 17327 again, with their commands below | all 29 and all 35 kept; see below for why they had failed |
| 821029b4 | `--seed 41332`, and otherwise as 17284, with the new `month-end` and 90 s of delay before the founding | all 29 kept |
| f0427c43 | `--seed 41371 --nodes 16 --seconds 170 --rate 60` | all 23 kept, through 24 faults and 25 epochs; 3 lies proved |
| f0427c43 | `--seed 41384 --seconds 15 --rate 60 --trial floods`, and 41488 with `--seconds 8` | all 24 kept, both times. Nobody waited over 2.1 s |
| f0427c43 | `--seed 41405 --seconds 15 --rate 150 --trial new-disks,recall,release` | all 34 kept |
| f0427c43 | `--seed 41419 --seconds 40 --rate 100 --trial rescue,posts,recall` | all 31 kept |
| f0427c43 | `--seed 41429 --seconds 25 --rate 200 --trial resubmit` | all 24 kept |
| f0427c43 | `--seed 41441 --nodes 8 --seconds 10 --rate 50 --trial new-roster` | all 23 kept |
| a0bd9a19 | `--seed 41503 --nodes 7 --seconds 140 --rate 70 --trial posts,comebacks,rollback` | all 23 kept. It drew no rollback |
| a0bd9a19 | `--seed 41467 --seconds 100 --rate 60 --trial hand-over,posts,distance` | all 23 kept |
| a0bd9a19 | `--seed 41476 --seconds 80 --rate 60 --trial refusals,enrol-command,far-clocks --only 'fork,a far clock,kill,deafen,kill all,flapping links'` | all 27 kept |
| a0bd9a19 | `--seed 41528 --seconds 80 --rate 60`, and otherwise as 28160 below, with full disks | all 23 kept |
| a0bd9a19 | `--seed 41517 --seconds 40 --rate 120 --trial wasteful-archive,posts,recall` | **the same row was broken,** once in place of 55 and 88 times. The recall took a minute, against 6 s in the control |

- **Broken:** 37, 38 and 43 by a lost log; 46 by a wasteful archive. Both are mended since ([history-6](../bugs/history-6-a-lost-log.md), [archive-4](../bugs/archive-4-a-wasteful-archive.md)).
- **Checked for the first time, and kept:** 23 (the TypeScript library's payments and reads; not the page), 32 (a fork bomb by one of four, in a stall of 50 s), 42 (a node left behind), 54 and 55 (five kinds of flood by strangers),
  57 and the first halt of 19 (one co-op with no budget), 58 (a node with keys that nobody voted in), and of 62 the tour, whose commands ended as the README says at a0bd9a19.
- **Not checked then:** 59 to 61, which need more machines; the manual of 62; 30, and of 52 the nodes' own files.
- **`month-end` was wrong in 17284.** Its 100 s ran from before the founding, and it demanded a collection in a month in which none might be ordered. With the founding delayed by 90 s it fails in the same way, though the ledger is right.
  The time now runs from the nodes' start, and the first rent is collected before the faults. Its check is unchanged.
- **17327 most likely failed by the recorder.** When it was run again, each node gave all 2,399 blocks within 2.2 s. The recorder took 10.7 s and 26 s of processor time, since it asks every node and goes on from the shortest answer:
  it verified 35,875 copies. The first run had shared its cores at a load of over 100, and its record is gone.

**After most mends.** Each was run once.

| Commit | Command | Result |
|---|---|---|
| ae159a67 | `--seed 28103 --nodes 7 --seconds 240 --rate 120` | all 23 rows kept. It drew a fork bomb and a withholder, but no forger |
| ae159a67 | `--seed 28112 --nodes 4 --seconds 40 --rate 100 --trial rescue,posts,recall` | all 31 kept, through one rescue |
| e1d6d947 | `--seed 28125 --nodes 4 --seconds 25 --rate 200 --trial resubmit` | all 24 kept. While the archive ran, only the receipt would do, and all 80 came |
| e1d6d947 | `--seed 28137 --nodes 4 --seconds 15 --rate 150 --trial new-disks,recall,release` | all 34 kept. The statements were asked for once the archive was back |
| e1d6d947 | `--seed 28149 --nodes 4 --seconds 130 --rate 80 --trial archives,posts,recall,pay-command,audit --only 'kill,pause,empty disk,old disk,power loss,split,power loss everywhere'` | all 35 kept |
| e1d6d947 | `--seed 28160 --nodes 4 --seconds 130 --rate 80 --trial full-disks,posts --only 'a disk is nearly full,a disk is full,a start on a nearly full disk,a full disk loses power,all disks are nearly full,all disks are full'`, under `unshare --map-root-user --mount` | all 23 kept |
| e1d6d947 | `--seed 28169 --nodes 4 --rate 50 --trial texts-in-turn,recall` | **"P8 each node gives what the archive holds" was broken:** on uplinks of 10 Mbit/s, 11 questions about the past met silence at one node. Some node gave each. The other 31 rows were kept |
| 890d577a | `--seed 28177 --nodes 7 --seconds 170 --rate 100 --trial posts,recall --only 'forge,fork,empty disk,old disk,power loss,wrong clock,power loss everywhere,split'` | all 31 kept; 4 lies proved |
| 890d577a | `--seed 28189 --nodes 4 --seconds 15 --rate 150 --trial new-disks,recall,release` | all 34 kept |

**Before most mends,** those of history and of rescues among them. A commit with a + had trials added that were not yet in it.

| Commit | Command | Result |
|---|---|---|
| db4f9b57 | `--seed 17207 --nodes 16 --seconds 200 --rate 100` | kept |
| db4f9b57 | `--seed 17213 --nodes 4 --seconds 180 --rate 80 --trial hand-over,posts` | kept |
| db4f9b57 | `--seed 17221 --nodes 6 --seconds 180 --rate 60 --trial comings-and-goings` | kept |
| db4f9b57 | `--seed 17232 --nodes 4 --seconds 130 --rate 60 --trial replies,far-clocks,enrol-command,refusals --only 'fork,a far clock,kill,cut off,deafen,a long split,kill all,flapping links'` | **"P2 one order" failed,** by the trial's fault: its second client, since removed, logged 392 headers twice, each with the same hash. Without those the record keeps every row |
| db4f9b57 | `--seed 17245 --nodes 5 --seconds 45 --rate 150 --trial moved-on` | kept, but it was not confirmed that the missed blocks were pruned. That trial is not in the repository |
| db4f9b57 | `--seed 17257 --nodes 4 --seconds 10 --rate 80 --trial upgrade,posts` | kept. The two builds differ only in their version |
| 5ac2fec7+ | `--seed 17271 --nodes 7 --seconds 170 --rate 100 --trial distance,damage,comebacks,rollback,posts,enrol-command` | kept |
| 5ac2fec7+ | `--seed 17284 --nodes 4 --seconds 130 --rate 100 --trial month-end,replies,json,feeds --only 'wrong clock,forge,kill,cut off,empty disk,power loss,a long split,power loss everywhere'` | **"P3 the rent is paid once in each month" failed:** the month ended before four tenants' first collection was ordered. None that was due was refused, and none was taken twice. Not run again |
| 5ac2fec7+ | `--seed 17289 --nodes 4 --seconds 15 --rate 150 --trial new-disks,recall,release` | **8 rows broken:** blocks, receipts and statements were gone, and the archive stuck ([storage-1](../bugs/storage-1-skipped-blocks.md), [storage-3](../bugs/storage-3-a-vote-ends-the-care-of-history.md), [storage-17](../bugs/storage-17-audit-after-a-vote.md)) |
| 8c157428+ | `--seed 17297 --nodes 4 --rate 50 --trial texts-in-turn,recall` | **3 rows broken:** all nodes waited for older posts ([promises-1](../bugs/promises-1-old-posts-lost.md)), the archive stayed behind, and an emptied node answered 10 reads before it had caught up |
| 8c157428+ | `--seed 17304 --nodes 4 --seconds 40 --rate 100 --trial rescue,posts,recall` | kept |
| e69dc09d | `--seed 17313 --nodes 4 --seconds 8 --rate 120 --trial new-disks,release` | **"P8 any receipt comes again" was broken** ([storage-1](../bugs/storage-1-skipped-blocks.md)) |
| e69dc09d | `--seed 17327 --nodes 4 --seconds 130 --rate 80 --trial archives,posts,recall,pay-command,audit --only 'kill,pause,empty disk,old disk,power loss,split,power loss everywhere'` | **"P6 a fault costs only time" failed:** fetching all blocks again took over 120 s, though each came. The recorder was probably starved; that is not proved |
| 3b2fa0f3 | `--seed 17341 --nodes 4 --seconds 25 --rate 200 --trial resubmit` | **42 resubmissions got neither a receipt nor a proof** ([promises-8](../bugs/promises-8-neither-receipt-nor-proof.md)) |
| 3b2fa0f3 | `--seed 17351 --nodes 7 --seconds 170 --rate 100 --trial distance,comebacks,rollback,far-clocks,posts --plant` | kept, and every plant found |
| 3b2fa0f3 | `--seed 17365 --nodes 6 --seconds 170 --rate 60 --trial comings-and-goings,posts` | kept |
| 9f0b7c10 | `--seed 17377 --nodes 4 --seconds 50 --rate 100 --trial disks-in-turn,posts` | kept |
| 9f0b7c10 | `--seed 17392 --nodes 4 --seconds 15 --rate 80 --trial shredding,posts --set 'snapshot-blocks = 16'` | kept |
| 9f0b7c10 | `--seed 17400 --nodes 4 --seconds 40 --rate 60 --trial rollback-in-a-stall,distance` | kept, but [known-2](../bugs/known-2-an-undeclared-rollback.md) needs luck, so that is no evidence of a mend |
| 30470e42 | `--seed 17411 --nodes 4 --seconds 80 --rate 80 --trial enrol-command,replies --only 'kill,empty disk,old disk,power loss,fork,cut off,split,kill all,power loss everywhere'` | kept |

**The verdicts of those two tables,** by the numbers of [PROMISE-LIST.md](../../lab/PROMISES.md):

- **Broken before the mends, and kept by the same trials after:** 3, 13, 27, 36, 37, 43, and, but for what follows, 45 to 47, 49 and 50. 4, which 17297 never came to check, was kept too.
- **Still broken then:** 46 on thin uplinks (28169; [thin-1](../bugs/thin-1-a-long-page-holds-up-a-connection.md), mended since). And, in ways that these runs did not try: 45 and 46 with a far archive ([promises-7](../bugs/promises-7-far-archive.md), mended since); 47, 49 and 50 in some cases
  in which every node has skipped the same blocks ([history-1](../bugs/history-1-new-disks-have-no-lines.md), [history-2](../bugs/history-2-a-gap-and-then-new-disks.md), both mended since). [KNOWN-FAULTS.md](../../docs/GUARANTEES.md#limits) has the rest.
- **Kept before and after:** 1, 2, 5 to 7, 9, 11, 12, 14, 15, 17, 19 (but for the first halt), 20 to 22, 28, 29, 34, 35 (with the founders present), 40 (with honest operators), 48, 51, 56 (the quota for failures only), and of 8 the changes by the order.
- **Kept after, and not checked before:** 39.
- **Kept before, and not checked again in full:** 8, 10, 16, 18 (never twice; see 17284), 24 to 26, 30 (declared), 31, 33, 38, 41 (no moves), 42 (no node left behind), 44, 52, 53.
- **Not checked then:** 23, 32, 54, 55, 57 to 62. The trials `new-roster`, `own-node`, `far-archive` and `erasures` were among those not run.

## Before the list was made

| Seed | Nodes | Commit | Load | Ordered | Faults | Result |
|---|---|---|---|---|---|---|
| 311 | 7 | 85ee38c | 420 s at 150/s | 65,653 actions and 42,987 rows in 71 epochs | 41; 2 lies proved | all kept, and all 65 plants found |
| 319 | 7 | 6778875 | 420 s at 200/s | 79,630 actions and 44,287 rows in 67 epochs | 41; 2 lies proved | all kept, and all 65 plants found |
| **327** | 7 | **aae12a3** | 620 s at 250/s | 151,959 actions and 58,399 rows in 129 epochs | 78; 7 lies proved | **"P6 a fault costs only time" was broken.** No other row was |
| **333** | 4 | **aae12a3** | 120 s at 250/s | 30,607 actions and 25,040 rows in 3 epochs | 10; 1 lie proved | all kept |

After the mend below, 327 was run again at 3a8824e (151,558 actions), and 343 at 8b8a290 (7 nodes, 300 s at 150/s, 44,797 actions). **Both kept every row.** Their runner was the mend's author.
In all these runs the nodes kept only 1 MB of what the archive held.

**What broke in 327.** One transfer was sent three times over. Two of the senders got its receipt; the third was still told `outcome-unknown` by every node 120 s after the load had ended
([KNOWN-FAULTS.md](../../docs/GUARANTEES.md#limits)). A node now looks such a receipt up in the archives. The run broke off there, so it judged its 553 statements and 1,078 old receipts, but never came to
asking every node about the past, searching the archive, or the plants. The short run 333 was made for the first two of those.
Otherwise 327 met all 23 kinds of fault at least twice, and killed the archive 11 times. A probe got its receipt within 10.1 s while the few were faulty, and every node served again within 11.3 s of each healing.
Three nodes halted, each seconds after it was set to forge.

**Earlier code.** Up to b8db2d5 there were some forty runs: on 31 machines with true losses of power, on 46 nodes, and for an hour
([journal 394](394-the-check-from-outside-after-the-rewrite.md#the-runs-up-to-b8db2d5)). They broke P6 four times, each mended, and never P1 to P5.
Five more, of up to ten nodes and up to 22259ca, kept P1 to P7 as far as they checked them. The replica has changed much since, so they say little of this code.

**The [known exception to P6](../../docs/GUARANTEES.md#limits)** is met and excused by the simulator ([journal 153](153-two-checks-that-saw-too-little.md)).
`lab/outside` does not excuse it, and has not met it.
