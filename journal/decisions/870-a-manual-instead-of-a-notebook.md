# 870: A manual instead of a notebook

## The problem

At `836434b9` the README and `docs/` had 70,185 words in 25 files, and all Markdown outside the journal had 74,241 (by `wc -w`, which counts a table's bars as
words). Each feature had added a page, and each mend a sentence or a row. To keep pages short, sentences had been compressed until only their author could read
them, as in "hubs' repeats weigh a thirty-second of first copies". A member who wanted to pay a rent had to read ACCESS, MONEY and OPERATING. A release
shipped the pages with 76 links into a journal and sources that it does not hold.

## The options

| Option | Verdict |
|---|---|
| Edit each page where it stands | The pages followed the code's mechanisms and not a reader's tasks, so most facts stood in two or three of them. Plain sentences would have made them longer. |
| A short manual, with the old pages kept as "internals" | The count would look right, but the notebook would remain, and go stale unread. |
| **Eight pages by reader, with the reasons beside the code** | Chosen. |
| Leave the protocol's rarer formats to the code | The protocol is over a third of the manual. But `lab/outside` is written from that page alone, which is what makes it an independent check. Every client format stays. |

Some seventy classes' comments were read against the old pages first. Most of FAIRNESS, PEERS, RECOVERY, QUOTAS and SECURITY's tables only repeated those
comments and the constants beside them. What the code did not say went into package comments.

The README and `docs/` now have 25,500 words in 9 files, and all Markdown outside the journal has 35,100. Package comments gained 2,600.

## Where things went

`git show 836434b9:docs/NAME.md` gives an old page. Links in earlier entries now lead to the nearest new section, under their old names.

| Old page | Now |
|---|---|
| ACCESS, MONEY, SHEETS, STATEMENTS | MEMBERS. The exact counting of votes is in `protocol.access`, and the volumes of lines in `ledger.lines` |
| CLOSED-SPACES | MEMBERS for its use, PROTOCOL for its formats, GUARANTEES for what shows |
| QUOTAS, HISTORY, ARCHIVES | OPERATING and ARCHITECTURE. Prices and refills are the constants of `Prices` and `Budget`, and an archive's objects are in `ledger.archive` |
| RECOVERY, FAIRNESS, PEERS | ARCHITECTURE, `replica.sync`, `replica.wire`, `replica.mempool`, `node.rescue` and `node.api.fair` |
| SECURITY, PRIVACY, KNOWN-FAULTS | GUARANTEES. The argument about hoards is in ORDER |
| PROMISE-LIST | `lab/PROMISES.md`. A script copied each number, promise and "broken if" word for word |
| PROMISES, SIMULATOR, WORKLOADS | `lab/README.md` and `lab/WORKLOADS.md` |
| GLOSSARY | Nowhere. A term is explained where it is first used |
| The library's part of `web/README.md` | APPS, which a release holds |
| The plots of version 1 | `journal/pictures/` |

## What was false or stale

- **"An honest node cannot be framed", with one exception.** It is also convicted if its key is stolen or runs twice, and version 1's evidence can still accuse
  it offline. GUARANTEES now says what a conviction takes, and lists the cases. Promise 29 is unchanged.
- **"One sound ledger is enough for all to come back."** That needs the others' event logs and `*.signed` files. A ledger that is found damaged makes the whole
  folder count as restored (`DataFolder`), so a third of those need a rescue ([rescue-25](../bugs/rescue-25-lost-ledgers-in-a-later-epoch.md)).
- The README said without qualification that anyone can verify a receipt offline. That shows that its block was certified, and no more.
- PROTOCOL said that it described version 1, and that anyone may sign a transfer, which a treasury may not.
- KNOWN-FAULTS had figures of version 1's design: 100 real nodes did not hold 80,000 actions a second, and with a third down checked 70% of all signatures;
  others had a p99 of 1.8 s while 2 million were paid; the statements' lines cost 12% more processor time ([451](451-what-the-lines-cost.md)); and with every
  memory budget spent the peak was held in one short run, on 3.3 cores. None has been measured on version 2, so they are kept only here.
- It also recorded that the limit on `payroll`'s busiest node has been loosened twice, to 33 Mbit/s ([611](611-the-beat-of-one-step-rounds.md)), and that
  `long-run.json` has been run only much shortened since history is in shards ([755](755-old-reads-waited-in-a-line.md)). Both still hold.

## What keeps it true

- `.ci/release` followed only the operators' trial. It now also runs the `sh` blocks of the README, MEMBERS and APPS, from an unpacked release.
- `.ci/links` checks every link and heading in the checkout and in a release, and every page that a source file names.
- A release turns links to the sources into plain text. Banning such links was simpler, but the README's known issues should lead to their entries.

## What failed

- The workload format first went to `workloads/README.md`. Two tests parse every file in that folder, so it moved to `lab/`, and they stayed as they were.
- The first run of the tour in `.ci/release` failed, because the script had already made the tour's payment of one credit, and the command rightly refused an
  equal one.
