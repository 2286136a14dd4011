# Accounts are numbered in series

**Problem.** A restart retired the next 1,000 account numbers. After a rescue that lost more, or a second rescue from the same backup, a number in an old sheet
paid a stranger ([histories](v4-an-action-names-its-history.md), [operate2-1](../bugs/bug-operate2-1-lost-actions-hit-other-things.md)). Nobody need know how many were lost.

**What any sure fix must do.** A rescue sees only the surviving state. So the numbers that it gives out must differ from all that *any* continuation of that state
could have given out, other rescues included. Either the rules limit how fast numbers are used up, or numbers are far sparser than accounts. There is no third way.

## Options

The figures are calculated, at 256 bytes of memory for a record. Only the last was built.

| Option | Why not |
|---|---|
| The plan says how many to retire | Nobody may know. It is a guess with a larger number |
| Pace enrolments, and retire what the pace allows in the lost time | It is sure, and was the first choice, as it changes no format. But one opening in 4 s takes a co-op of 100,000 over four days, and a backup of a month still costs 650,000 dead records, 166 MB on each node for ever. A faster pace makes that worse. One steward could use up everybody's pace. And the rescue would depend on the operators' clocks, which it does not today |
| A gap in the table, with a sparse tree | Cells, stamps, snapshots, the sweep of the cells' log and the archives' tables are all dense, and each would have to skip |
| A suffix on names | 260 places, and programs keep accounts as numbers |
| A series from the time of the rescue | Block time stands still while it is ahead of the clocks, so two rescues from one backup could share it for certain |
| The series in the account's record | Memory for each account, new forms of the record and the card, and nobody could list the accounts by place |
| **A series from the restart's nonce, in the number's high digits** | Chosen |

## The mechanism

A number is `series × 10^8 + place`. The table, its tree and its snapshots stay dense, by place. A restart adds a step of up to 9.9 million to the series, drawn from the hash that it has in place of events.
`Numbering` has the first number of each series. It is in the state's summary, as the stalls are, so every read proves that a lost number is nobody's. That costs a read 40 bytes for each rescue after which an account was opened.
A network that was never rescued under version 4 has the same bytes and roots as before, and a lookup there asks one more question, whether a list is empty. That was not timed. No record grows.

Series ascend, so numbers sort as their places do. The statements' lines and the feeds still sort places in 32 bits, and learn the series from the numbers that pass (`including`). An archive's row has it in half of a counter that never needed 64 bits.

**Deleted:** `RetiredAccounts`, sort 98, the history in links, `namesItsMaker` in both libraries, and the reads that making and paying a link needed for it. Links from between two rescues, which were refused, now pay if their account has survived.

## What assumed a short number

The wrong guess was that only the table did. A search for shifts and for `Integer.MAX_VALUE` found the rest, but for the last row, which the hostile actions found.

| Where | Now |
|---|---|
| An invoice's code has 32 bits for its debtor | It has the place. The rules know the series, and a link carries it |
| An expulsion adds 2^40 to keep a ban, and key notes have that author | Series leap over 2^40 to 2^41, and longer numbers add 2^62 |
| Claims refused a party from 2^31 | `Numbering.LIMIT` |
| Feeds, lines, the keys of trees' pages and of skipped chains | By place, with the series checked wherever a client names the number |
| The mirror's and the page's searches, a run's check of its rows, the audit | They go through the places |
| An upgrade's pass over the accounts, which would have halted the nodes | Likewise |

## What is left

- **Chance.** Two rescues from one backup draw the same series once in 9.9 million times. Some chance is inherent: two rescues that know nothing of each other have only clocks and dice to differ by. Each further digit would make it ten times smaller.
- **A rescue from a state of version 3** runs that version's frozen rules, with their 1,000 numbers. The nodes of that version must reach the same root.
- Spaces, posts and polls are still numbered densely. None receives credits, and no action that was signed before the rescue can name a new one.
- **Cost.** Accounts that are opened after a rescue have about 15 digits, and take some 5 bytes more in each action. A closed space of only such members holds about 32,000 devices, not 33,800, by calculation. After nine rescues or more in a row, numbers may pass 2^53, which a program that keeps them in doubles cannot hold. No network can have over 100 million accounts, ten times the design.

**Tests.** `RenumberedTest.norDoesAnOldSheetPayAStrangerThen` was the expected failure, and two mutants hold it. `AccountsInSeriesTest` tries the ledger's rows above, and `HostileActionsTest` runs among such accounts, with replays, losses of power and snapshots.
`web/browser/rescue.test.ts` holds two rescues from one backup on four real nodes.
`lab/outside`'s trial `rescue` kept every promise through two rescues under load, on four real nodes of a shared machine, and 36 fresh simulated disasters with 64 rescues passed. The disasters open no account, so they show only that nothing else broke.
