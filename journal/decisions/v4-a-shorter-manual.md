# A shorter manual, and a newcomer's reading

## The problem

Version 4's features had taken `docs/` from 31,600 words to 40,700, against an aim of 28,000. The README's known issues were ten rows that held some
twenty bugs, under ids such as `k-84`. The changelog listed every fix, in 5,900 words. The journal had 924 entries in one folder.
`git show dc48c231:docs/NAME.md` gives an old page.

## What was done

The counts are by `wc -w`, which takes each bar of a table and each `=` of a format for a word. Without those, `docs/` now has 30,500 words.

| Page | Before | After | Where the rest went |
|---|---|---|---|
| PROTOCOL | 14,594 | 12,450 | Which verdict wins in a corner case went to the comments on `protocol.claim`, `protocol.schedule`, `protocol.poll` and `ledger.rules.governance`. Evidence and holds went to `protocol.block` |
| MEMBERS | 6,191 | 4,400 | `--help` had the options already. The corners of rents and schedules went to the same comments, and those of workbooks to `cli.sheet.workbook` |
| OPERATING | 6,011 | 5,300 | `deploy/node.conf`, `--help` and `protocol.quota`. Every command of the trial is unchanged |
| GUARANTEES | 3,578 | 2,500 | Open bugs went to KNOWN-ISSUES, and limits that only an upgraded network has to the changelog |
| ARCHITECTURE | 2,879 | 2,200 | Most of it repeated the comments on `replica.sync`, `node.rescue` and single classes. The rest went to `verifier` and `ledger.history` |
| APPS and MIRROR | 3,638 | 2,800 | The libraries' comments, the SQL schema, and the mirror's `openapi.json` |
| BENCHMARKS | 1,933 | 1,200 | [The journal](v4-the-benchmarks-of-version-2.md) |
| ORDER | 1,873 | 1,800 | It is a rule and its proof, so it lost only constants that `Slowdown` and `TicketTiming` state |
| KNOWN-ISSUES | | 540 | New. It also has open bugs that had an expected failure but no line: k-51, k-70, k-75, k-87, k-88 and core3-1 |
| **All** | **40,700** | **33,200** | The package comments gained 4,200 words, so over half of the cut was a move |

## Why it misses 28,000

| Way to the last 5,200 words | Against it |
|---|---|
| Leave the rarer formats of PROTOCOL to the code: closed spaces, polls, trees, links | That would about do it. But a client in another language could then only pay, and a release has no sources. Nearly half of that page is formats and tables of codes |
| Move ORDER and ARCHITECTURE into the source tree | The count would be right, and the reader no better off |
| Drop the operators' trial, or the table for a stuck rescue | CI runs the one, and promise 226 is the other |
| Compress the sentences | [Tried before](870-a-manual-instead-of-a-notebook.md): only their author could read them |

## What went wrong

The first draft of the changelog dropped the only sentence of promises 242, 247, 278 and 313, and the guides lost details of 280, 297, 316 and 352. A reading of
`lab/PROMISES.md` against the new pages found that, and they now stand in the guides. A fact that holds today should never stand only in the changelog.

## A newcomer's reading

The reader was a model that knew CometBFT and Sui, and not this project. It also rewrote the pages, so nobody has read the new ones afresh. It followed a transfer
through the old README and ARCHITECTURE, and then through the comments of the 40 classes from `Member` to `Verifier`, and the code of `ActionValidator`.

The ten steps matched the classes, and each class said what it is for. These words needed a glossary:

| Word | What it turned out to be | What was done |
|---|---|---|
| roster, seat, epoch | the validator set, and a place in it | The README defined them at its end. It now does so at its start |
| action, number, position | a transaction, its nonce, and its index in the total order | ARCHITECTURE, `Action`, `Member` and `Receipt` say so |
| event, item, share | a vertex of the DAG, an action in it, and one BLS signature | ARCHITECTURE says so where each first comes |
| judge, ticket | an anchor that is chosen by lot, and a VRF output | ORDER says so at first use |
| door | the client API | Gone from the comments in `node/` and `ledger/` |
| hub, desk, intake, host | a gateway, two kinds of thread, and the rest of the node | The comments say gateway and mempool, and `node.api` explains the names |
| `Ticket` | a request with its reply channel, and not the lottery's ticket | `node.api` warns of that |
| restart | a node's, and also the block that a rescue appends | The manual calls the second a *restart block*, or the rescue |
| sealed | encrypted (a reference), and agreed on (a period of history) | The first is glossed wherever a page first uses it. The second is no longer in the guides |
| mirror, mandate, proxy | an indexer, a direct debit, and both a delegate and nginx | Each is glossed, and the second proxy is a *reverse proxy* |

**Not mended.** No class was renamed, since all that need it lie in `node/` and `replica/`, which were being changed for speed: `ClientDoor`, `DoorLoop`, `DoorClock`,
`Ticket` and `Rank.HUB`. Three comments in `replica/` still say door, about a hundred say liar, and *repeat* stands for a retry throughout. ARCHITECTURE names those
three words. *Card*, *hold* and *release* each keep two or three meanings, since commands and formats have them.
