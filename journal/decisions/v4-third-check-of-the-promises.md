# The third check of version 4's promises

A model that wrote none of the product checked everything since `632a5206`, as [the second check](v4-second-check-of-the-promises.md) did. **No run showed a loss or a wrong answer.
No numbered promise grew weaker, but for 8, 210 and 221 as decided. One sentence of version 3's manual no longer holds,** and one new sentence claimed too much: see [the reading](#the-reading).

The nodes were real processes, on two to eight cores of a shared machine whose load reached 215 on 32. So the times say nothing. **Commits after `fe19b368` were read but not run.** They change the pulls of chains and the note of a declared rollback.

## The runs

Each is `lab/outside/outside.js run --nodes 7`, but for the council's. No answer was unproved.

| Commit | Options | Faults | Actions | Checks kept |
|---|---|---|---|---|
| `72572456` | `--seed 90101 --seconds 200 --rate 60 --trial bare-quorum,catching-up`, on two crowded cores | One node killed and one deaf; then a held ledger, and a cut | 6,616 | 25 of 26. It was broken off: see below |
| `9f3e5f54` | The same, on four cores | Four times two nodes out, twice with an empty and an old disk; then throttling, held ledgers or slow links, and a kill, a cut, a pause or lost power | 20,887 | 26 of 26 |
| `e933d2d1` | `--seed 90201 --seconds 25 --rate 200 --trial mixed-releases,older-clients`, founded by `876a4b42` | Each node killed and replaced in turn, held ledgers and a bare supermajority before and after the vote, power lost everywhere | 54,452 | 28 of 28 |
| `d0cba612` | `--seed 90305 --seconds 170 --rate 100 --trial tills,schedules,bad-links`, `--only` ten kinds | Power lost, kills, a cut, a split, an old and an empty disk, and broken links throughout | 14,459 | 27 of 28, by a gap in its coverage: see below |
| `d0cba612` | The council, by its commands, beside transfers | One node dead and one paused, two blackouts, a stall of a minute, an empty disk | 22,367 | See below |
| `fe19b368` | `--seed 90509 --seconds 120 --rate 60 --trial bare-quorum,tills` | Three times two nodes out, as above, and the mirror killed again and again | 12,610 | 27 of 27 |
| `fe19b368` | `--seed 90601 --seconds 15 --rate 150 --trial from-older,older-clients`, founded by `876a4b42` | Each node killed and replaced in turn, the vote with one down, power lost everywhere | 29,878 | 28 of 28 |

The trials `bare-quorum`, `tills` and `older-clients` are new. Their own checks have no planted breaches yet.

**Tills.** In the last run of `tills`, 490 answers said *done*, 131 *expired* and 23 *unsent*, counting the port's second answer for each key. Each order was in the final order once, at the position given, or not at all.

**Older clients.** The command and the TypeScript library of `876a4b42` made 52 payments, before, during and after the two upgrades. None failed, and each was paid once.

**The council.** That driver is not in the repository. Three last approvals of a list raced a blackout, and its credits and its ceiling came once. A budget did not pass by proxies at once, nor after a stall longer than their wait, and then did.
A list with credits in it never did. A needed node took new keys just before a blackout, and a dead one on an empty disk, after waiting 37 s for its turn. The network then depended on both, and a second change of keys was refused.
After a restart, six nodes showed the same roster, cards and proxies.

### What failed, and why

| Failure | Cause | What was done |
|---|---|---|
| In the first run, a node that had been killed did not serve within 120 s | It had a tenth of a core, beside other networks, and the recorder's own checks queued for 123 s. It was level after a minute, and still rebuilding its shards | The same options on four cores. That was no replay: the trial shared its dice with `catching-up`, and now has its own |
| There, one empty disk took 105 s to serve | It voted after 29 s, and took 70 s for 47 small periods of shards | Nothing. Only time was lost, but it was near the limit, and was not compared with `632a5206` |
| `schedules` saw only one of its two days | The first day ends 70 s after the start, and faults filled what was left of it | Not run again. The model judged every outcome of the second day |
| The council's driver failed at its last step | It called `finish` on a recorder that it had not started | The nodes were started again, and the blocks fetched into a second record. All 22,679 receipts were in that order |
| The checker could not run four checks on those two records, and failed two | Its model knows no cards and no lists, so it missed the line for a list's credits. It took each header's second entry for a rival | Each of the 10,413 heights had one hash. Those five other checks count as not made |
| That driver's first comparison of `roster show` gave two different answers | Not found, since it kept neither. They had the height of released history, which was moving | The comparison above, on a quiet network |

## Verdicts

"Kept" means that a record above was checked against it.

| Mechanism | Promises | Verdict |
|---|---|---|
| Receipts, one order, the rules, at most once, reads | 1 to 7, 9, 11 to 15 but for the command, 17 to 22 | Kept, also with no seat to spare. Losses of power are emulated |
| Faults and returns | 27 to 29, 34 to 37, 42 | Kept with no liar, but for the time of the first run |
| Countersigning | 210, 400, and that none signs twice in 401 | Kept: hundreds of blocks were countersigned in each run with held ledgers, and none before the vote |
| | 402, 403, 420 | Not checked: no rescue, no liar and no miscalculation. They rest on their tests and the trial `countersigners` |
| Panels | 405 | Kept, without forks. None was elected before the vote |
| A needed node | 422 | Kept that the network goes on. Its seconds were not checked |
| Outlines, one filler | 421; 45 to 47, 76 | Kept, with honest sources. Outlines were not counted |
| Quick starts | 410 | Kept that no old state answers, with a state that loads in seconds. 411 and 412 were not checked: no cache or founding copy was damaged |
| Schedules and escrow | 360 to 364, 423 | Kept within one day. Not checked across a day's end, or for treasuries |
| | 365 to 369, 425 | Not checked: the recorder has no sending mirror, reader of a treasury, sheet of shares or list of tenants |
| Deadlines and the port | 390, 392 | Kept, with right clocks and honest nodes |
| | 391, 393 to 397 | Not checked: 391 needs a quiet machine, no store was lost, and no page was opened. The commands' JSON was read only for `roster show` |
| Lists, proxies, new keys, cards | 8, 221, 375, 377 to 380, 424 | Kept in the one story above. Objections, revocations, pardons, hostile texts and version 3's waiting proposals were not checked |
| | 376, 381 to 383 | Not checked. 382 has only a check by hand |
| The upgrade | Old receipts in 223, 263 from version 3, and paying and verifying in 264 | Kept. Data of versions 1 and 2 was not opened |
| Byzantine nodes, rescues, 300 nodes, and everything else | | Not checked: the record does not show it, or its trial was not run |

## The reading

| What changed | Verdict |
|---|---|
| 8, 210, 221 | Reworded as decided. The list's head now names every exception |
| New claims without a number | Now 420 to 425 |
| "Any payer cancels a schedule, even while it is locked" | **Wrong for a member,** since a locked account can only cast certain votes. The first test of it failed. It holds for a treasury's officer, as the guide now says and `SchedulesTest` shows |
| `KeysBeforeTheVoteTest`, `KeyChoiceTest` | **They demand less, and so does the manual.** Version 3's said that a running node keeps to its old key until the vote, "also through restarts". It now waits unless its configuration names the old file. That is [a trade](v4-an-operator-mends-its-own-seat.md) against a double signature, with an expected failure, a known issue and a step in the changelog. It also strikes after a refused `roster rekey`: the council's node 3 stayed out at its next start |
| `FirstSenderTest` | Narrower: polls now count only while the liar lies, which is what it is about, and pulls must happen. It still catches `only-senders-asked` |
| `ForgedCertificatesTest` | As strict. It makes sure that the liar is asked, and still catches `epoch-change-uncertified` |
| `DialerTest`, `TempoTest`, `SignaturePoolTest`, `PooledSignaturesTest`, `JavaOptionsTest`, `FoundingTest`, `JoinFirstTest`, the graphs `fork` and `late-and-stale` | As strict. They follow new constants, words and rules |
| `RescuePlansTest` | The same assertions. Its fixture stops the nodes together |
| `ChunkFetcherTest`, `GapFillerTest`, `LineFillerTest` | Each case is in `FillerTest` |
| `FailedSeedsTest`, `OpenSeedsTest` | Their edition has a new name, and they keep their plans |
| `HostileNetworkTest`, `SlowReturnTest`, `HttpTest`, `.ci/release` | Stricter. Two expected failures now pass |

## Decided afterwards

A node that restarts before its new keys are seated now waits, where the manual had said that it keeps the old ones. That stays: it is no numbered promise, it ends a way to sign twice, and the changelog has the step.
Somebody who had not written them read the changes to `RescuePlansTest`'s fixture and `ForgedCertificatesTest`. Both only set the scene more surely, and assert what they did.
