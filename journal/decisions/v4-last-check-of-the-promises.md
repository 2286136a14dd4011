# The last check of version 4's promises

A model that wrote none of the product checked it after its last change, at `5ab7e900`, as [the third check](v4-third-check-of-the-promises.md) did. **No run showed a loss or a wrong answer.** One simulated disaster failed, and is open.
Every promise has [a verdict](#verdicts). [The long run](v4-two-hours.md) and [the looser tests](v4-looser-tests-and-limits.md) have their own entries.

The nodes were real processes, 10 to 80 ms apart (`--trial distance`) in all runs but 8 to 10. They shared a machine whose load was 150 to 290 on 32 cores, so the times say little.

## The runs

Each is `lab/outside/outside.js run`, but for 8 and 9. No honest node's answer was unproved.

**On the last code, with seven nodes** (9 has five):

| Run | Options | Faults | Actions | Checks kept |
|---|---|---|---|---|
| 1 | `--seed 79407 --seconds 170 --rate 100 --trial tills,twins`, `--only` 13 kinds | Power lost by one and by all, all killed, a cut, a deaf node, flapping links, a forger, an empty and an old disk, in ten epochs | 19,859 | 29 of 29 |
| 2 | `--seed 79505 --seconds 150 --rate 60 --trial bare-quorum,json,phases,closed-space` | With two nodes out: throttling, a held ledger, slow links, kills, a pause, cuts, lost power, an empty and an old disk | 11,479 | 30 of 30 |
| 3 | `--seed 79900 --seconds 100 --rate 20 --trial lost-tills` | Four stalls, in each of which the port's folder was lost or put back | 6,168 | 27 of 27 |
| 4 | `--seed 79800 --seconds 30 --rate 40 --trial needed-laggard` | A needed node's ledger stood still, and it, the others or all lost power, or the epoch ended | 11,714 | 25 of 25 |
| 5 | `--seed 79704 --seconds 150 --rate 20 --trial schedules,library`, `--only` five kinds | A forker, a withholder, kills, a pause, a cut | 8,059 | 28 of 28 |
| 6 | `--seed 79600 --seconds 15 --rate 100 --control --trial from-older,older-clients`, founded by `876a4b42` | Each node replaced in turn, and the vote with one down | 25,427 | 28 of 28 |
| 7 | The same with seed 79608, since 6 had not kept its times | The same | 20,606 | 28 of 28 |
| 8 | `RATE=100 lab/move`, `running`, from `b1de3a53` | From version 1 to 2 to 4, with a late disk, and all killed as version 4 began | 14,063 | All 14,019 receipts, and the audits |
| 9 | `lab/outside/seat-back.js` | A real double signature, a suspension, and `roster rekey` | | The seat came back |

**The upgrade had no pause.** In run 7 no two blocks were over 1.3 s apart, from the old release's first to the last.

**Earlier the same day, or with fewer nodes:**

| Run | Commit | Nodes | Seed, and trials | Actions | Checks kept |
|---|---|---|---|---|---|
| 10 | `2fd25572` | 4 | 77101, `library,tills`: a forger, and power lost everywhere | 15,708 | 29 of 29 |
| 11 | `399b3e64` | 5 | 77601, `library`, `--plant`: a fork, a fork bomb, a split | 11,090 | 27 of 27, and every plant was caught |
| 12 | `399b3e64` | 4 | 77300, `from-older`, founded by `320b110c` in version 2 | 16,778 | 26 of 26 |
| 13 | `c87285e9` | 4 | 77200, `late-disks`: a rescue that gave blocks up | 10,869 | 27 of 27, at the second try |
| 14 | `c87285e9` | 7 | 78200, `countersigners`, which ends with a rescue | 4,457 | 25 of 25 |
| 15 | `c87285e9` | 4 | 77401, `private,rights,audit`, now with a treasury's reader | 2,491 | 30 of 30, at the second try |
| 16 | `c87285e9` | 4 | 77705, `damage,audit,recall` | 4,645 | 35 of 35 |
| 17 | `c87285e9` | 7 | 77900, `returns`, with a declared rollback in a stall | 8,492 | 25 of 25 |
| 18 | `c87285e9` | 4 | 78000, `long-stall,refusals` | 3,624 | 27 of 27 |
| 19 | `c87285e9` | 4 | 78104, `mirror,interrupted,pay-command,enrol-command` | 4,600 | 33 of 33 |
| 20 | `c87285e9` | 4 | 77804, nine trials of clients | 4,422 | 35 of 37 |
| 21 | `5ab7e900` | 4 | 78401, `lost-ledgers` | 13,541 | 25 of 25 |
| 22 | `5ab7e900` | 4 | 78305, `no-archive,posts,erasures` | 36,983 | 34 of 34 |

`lost-tills` and `needed-laggard` are new, and had passed once each on smaller networks. Their own checks have no planted breaches.

### What failed, and why

| Failure | Cause | What was done |
|---|---|---|
| Run 13's first try: 615 answers could not be read | The recorder put a debtor's whole number into a link's code, where the protocol has its place. After a rescue that passed 2^53, which its own decoder refuses | The recorder and the model now use the place. The same options again |
| Run 15's first try: 398 answers could not be read | The checker's decoder of a treasury's reader had never run, and was wrong | Mended. The same options again |
| Run 20: a node was ready 5 s after it had refused an action in a split (75) | The check took one refusal for all. The node had refused some 20 copies and taken 200, and said `stalled` 0.1 s after it refused all | The check now asks that no copy was taken. The same record passes, and fails with a planted breach. **Nobody else has read that change yet** |
| Run 20: `closed-space` saw only one post | The machine was crowded | Run 2 has that trial |

**Slow returns.** With seven nodes on five cores, a node's state took 15 to 40 s to load, for at most 4,096 small blocks, and it served after up to 98 s of the 120 allowed.
The loading thread had a twelfth of a core beside the other nodes' threads of the graph, which go first. That was not tried on a machine of its own.

### What the third check left open

- **The two answers of `roster show`** are explained. It prints the height of released history, which moves without any action. Seven loaded nodes gave 21 answers, which differed only between blocks, and only in that height, the archive's, the time and a vote that was open.
- Liars, rescues, data of versions 1 to 3, a treasury's readers, damaged caches and `--restored` are in the runs above. `port.trace` has given way to fences.
- **Still not run:** new keys with `keys = *.retired`, which rests on `KeysBeforeTheVoteTest`; a gateway's controls, which rest on `SendWindowTest`; and forged certificates at a busy TypeScript client. Pulls of chains ran in every return, but were not counted.

## Fresh seeds

The aims were 2,000 disasters and 50,000 seeds on the last replica. **Both are missed by far,** since they had only the cores that others left idle.

| Commit | Disasters, from 77,000,000 | Random seeds |
|---|---|---|
| `dc48c231` | 180 passed | 60 passed |
| `2fd25572` | 720 passed | 240 passed |
| `62bd2ca4` | 120 passed. Another 60 did not end in 15 minutes on a crowded machine | 60 passed |
| `5ab7e900` | 179 passed, and **[one failed](../bugs/v4-a-rescue-from-a-follower.md).** It was among those 60 | 100 passed |

## The reading

| What changed | Verdict |
|---|---|
| 362 | **It was weakened, and is restored.** For some hours a short schedule could leave a row out. That change was taken back |
| 395 | Stronger: it now covers a whole folder, and a second mirror |
| The shorter manual | I found no claim in the guides that contradicts a promise. Four had no number, and are now 430 to 433. 434 is the long run |
| Weights in sheets | `MeasureTest` is new. The command and the page read the same number from 177,870 random texts |
| Jazzer, for under 90 s each | 3.4 million inputs to all types of the wire, and 6.5 million peers' messages. It found nothing |

## Verdicts

"By a record" means that a run above was checked against the promise. "By tests alone" means only that CI has tests for it, which I matched by their names where the list gives none, and did not read anew.
I did not run those tests myself. The whole CI of the day, on a crowded machine, had not ended when this was written, and eight of its jobs had failed. So these verdicts hold only once CI passes on the last commit.

### Broken

| Promises | How |
|---|---|
| 201 | An undeclared rollback of a whole machine in a stall, or a second copy of a node, can still sign. Both are known issues with expected failures, and the guarantees ask for `--restored`. Old and empty data folders kept it in every run |

### Not checked

| Promises | Why |
|---|---|
| 59 to 61 | They need 300 nodes. The [benchmarks](../../docs/BENCHMARKS.md) say which of their figures are missed |
| 391 | It is a time, which needs a quiet machine |
| 382 | It has only a check by hand, which was not repeated |
| 207, 209 | They describe the design, and no record can show them |
| 222, 242, 243, 247, 257 | The list names no test, I found none by its name, and no record shows it |

### Kept, by a record

| Promises | The record |
|---|---|
| 1 to 3, 5 to 8, 11 to 14, 17 to 22, 27, 29, 34 to 36, 45 to 47, 49, 200, 204, 208, 235, 240, 241 | Runs 1 to 7. Losses of power are emulated |
| 202, 203, 262 | The same, for receipts, records, ballots, lines and texts. Keys and outboxes rest on their tests |
| 68, 70, 83, 84, 89 to 92, 95, 96, 103 to 106, 253 | The same: a second implementation of the rules agreed with every outcome and read. It knows no poll of 400 days, and no full quota |
| 54 to 56, 86 | The same, under the recorder's floods and forgeries. Larger floods rest on their tests |
| 28, 31, 58 | Runs 1 and 5 had a forger, a forker and a withholder. Runs 10 and 11 had liars on earlier code |
| 216, 390, 392 | Run 1, through ten epochs. The pause of a change was not timed |
| 24, 26, 82, 100, 217 | Run 2 |
| 9 | The long run, and runs 11 and 20, all on earlier code |
| 211 | Run 21 |
| 37, 76, 77 | Run 22 |
| 434 | The long run, on earlier code. Its threads did grow, up to their bound |
| 210, 265, 400, 401, 422 | Runs 2 and 4, as to receipts and signing. The seconds of 422 rest on its test |
| 42, 223, 263, 264 | Runs 6 and 7 from version 3, run 12 from version 2, and the long run. The shares of the vote rest on `MembershipTest` |
| 73, 78 | Run 8. The pause was 10 s |
| 395 | Run 3: 366 repeats were found in the statement, 9 held payments were fenced, and none paid twice. Two mirrors at once rest on `PortTest` |
| 23, 360 to 364 | Run 5 |
| 378 | Run 9, after a real double signature. Its limits of days rest on `RekeyingTest` |
| 411 | Four nodes and the command ran and paid with both caches damaged. Other jars rest on `.ci/release` |
| 40, 63 to 66, 266, 281, 402 | Runs 13 and 14, on earlier code. One simulated rescue beyond the fault model [left a period lacking](../bugs/v4-a-rescue-from-a-follower.md) |
| 80, 81, 99, 366 | Run 15, on earlier code, for accounts, claims and readers. Spaces and polls rest on `PrivateDoorTest` |
| 4, 38, 43, 213 | Run 16, on earlier code. The 12 hours of 213 rest on `SetAsideSweeperTest` |
| 30, 421 | Run 17, on earlier code |
| 10, 44, 272 | Run 18, on earlier code |
| 15, 16, 72, 98, 110, 113, 245 | Run 19, on earlier code |
| 25, 53, 75, 85, 116 | Run 20, on earlier code |

### Kept, by tests alone

| Promises | The tests |
|---|---|
| 57, 236 | `QuotasTest`, `CrowdedOutMembersTest` |
| 67 | `ArchiveRulesTest` |
| 71 | `web/ci`, which holds the library's forecasts against the ledger |
| 88 | `UnitTest`, `SheetCasesTest` |
| 97 | `ClaimCommandsTest`, `SavedFilesTest` |
| 249 | `FleetTest` |
| 261 | `MirrorTest`, `FilteredFeedTest` |
| 79, 101, 102, 230 | `SealedHistoryTest`, `ShardHoldersTest`, `LostPeriodsTest` |
| 205, 239, 244 | `BackwardReadsTest`, `HiddenMoveTest` |
| 206, 232, 233 | `HostileNetworkTest`, `HoardsTest`, `OpenElectionTest` and the scenarios |
| 212 | `EmptiedNodesTest` |
| 214, 215, 218 | `ComingBackTest`, `ThinLinksTest`, `RelayTest` |
| 219, 220, 227 | `FoundingTest`, `OperatorsTest`, `ContributionTest` |
| 221 | `MembershipTest`, `BundlesTest` |
| 224, 225 | `UnexplainedDataTest`, `MoveTest`, `Version1FormsTest` |
| 226 | `RescuePlansTest` |
| 228, 229, 231 | `DeploymentTest` |
| 234 | `CollusionTest` |
| 237 | `RoundTripsTest`, `FuzzTargetsTest` |
| 238 | `OldReceiptsTest`, `StorageTest` |
| 246 | `RepeatsTest`, `KilledPaymentTest`, `SheetsTest` |
| 248 | `HttpTest`, `SharedVectorsTest`, `ProtocolDocumentTest`. The recorder is a client written from the protocol |
| 250, 251 | `SharedLinksTest`, `InvitationsTest`, `AccessTest` |
| 252 | `NamedPaymentsTest`, `OwedOrPaidTest` |
| 254, 255 | `ClosedSpacesTest`, `SealedReferencesTest` |
| 256 | `PollCommandsTest`, `MembersVotesTest` |
| 258, 259 | The browser's tests in `web/ci` |
| 260 | `MirrorNoticesTest` |
| 41 | `OperatorsTest` |
| 32, 33, 39, 48, 50 to 52, 62, 69, 74, 87, 93, 94, 107, 108, 111, 112, 114, 115, 117 to 120, 130 to 132, 267 to 271, 273 to 280, 284, 285, 287 to 292, 297, 299, 300, 307 to 318, 340 to 342, 350 to 352, 365, 367 to 369, 375 to 377, 379 to 381, 383, 393, 394, 396, 397, 403, 405, 410, 412, 420, 423 to 425, 430 to 433 | Those that the list names beside each |

Afterwards one line of `Gossip` [was put back as it had been](../bugs/bug-v4-a-later-inventory-failed-two-simulations.md). Only CI has run with that.
