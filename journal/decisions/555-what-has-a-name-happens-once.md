# What has a name happens once, by the ledger's own rule

## The problem

Used as a member would, b1de3a53 paid a request again from a second device, paid "Wages, January" and then "wages, january", collected a rent that had been paid by hand, and opened a second
account for a key that was enrolled twice. Each client guessed at repeats from what it remembered, and a second device remembers nothing. A rent collected at 23:30 on 31 January in Los Angeles
was February's, and one that bounced blamed the landlord.

Version 1's records had to stay valid as they are, with no conversion.

## Names

NFKC and case folding over all of Unicode would make the rules depend on the JDK's tables: a character that one release has assigned and another has not would split the network.
So `PaymentName` folds only ranges that are fully assigned, where Unicode promises stability. All spaces go, except one between digits. A wrong merge only refuses a payment, and a wrong split pays twice, so it merges generously.

## Runs and keys

| Option | Against it |
|---|---|
| Place new runs by their folded names | Version 1's runs lie under their exact names, and would stay payable in another spelling |
| A new proved table of names and keys | It is empty for founders and for all that version 1 did. Filled, it costs a cell and two trees for each account, about 230 bytes by the prices |
| **An index that follows from the arrays** | Absence is not proved. But a refusal has a receipt, and a namesake is proved by a second search |

`MarkIndex` is neither hashed nor saved, covers version 1's records, and takes 11 to 21 bytes a record. It needs a mark that never changes, so an account notes 8 bytes of its opening key when that stops being its first.
Not covered: a key that had left its account before the upgrade.

At first (07c6c5ff) a key opened one account in the whole network. A browser test showed the price: any node that sees a code can enrol it first, and so stop every other co-op's enrolments. The rule is now for each co-op.

A refusal now carries a `created` number. `LineArchive` took any enrolment's for a new account, which a search of that field's readers found.

## Requests

| Option | Against it |
|---|---|
| Every transfer with a reference is paid once | "Coffee" twice is honest, and every transfer would pay for a look-up |
| A record for ever, as for runs | At 352 bytes, a small co-op is stopped by its 93rd invoice |
| The newest N marks | The next one back is paid twice, silently |
| One ring for the network | A flood makes everybody forget |
| **N marks and a horizon** | An old request that was never paid may be refused, and must go as a transfer |

The horizon is the date of the forgotten *request*. The date of its payment was the first idea: someone who pays 40 invoices at the month's end would have been refused from the 34th on.
32 marks are free, which lets a hostile steward's accounts take about twice their price. Up to 256 are kept from the first half of a memory budget, so they never cost anybody a rent.

## Months

The first design gave each mandate twelve offsets from UTC, one for the start of each month. It needs no tables either, but officers in two zones would vote for different motions, and a tenant who moves is wrong for good.
Instead a collection names its month, which is payable while it is that month anywhere. The price: a recipient with an altered client can collect up to 26 hours before the payer's month begins.

Missed months are still not made up. Under version 1 tenants paid those by hand, and the ledger cannot know which.

A bounce has a verdict of its own, because lines follow from blocks: giving the payer a line for *insufficient funds* would have changed the lines of version 1's blocks.

## What it costs

Real, on a shared machine at a load of 70 on 32 cores: one thread's CPU time in `Ledger.apply`, in memory, with 2 million members and blocks of 2,000 transfers. Old and new ran in turn.

| | b1de3a53 | Now |
|---|---|---|
| An ordinary transfer, median of each run, µs | 6.5, 5.7, 6.9, 6.4 | 5.8, 6.3, 7.8, 5.2 |
| Loading the state, s | 0.76, 0.77, 0.62, 0.85 | 1.40, 1.20, 1.50, 1.75 |
| A transfer that is held against 16 mandates with long accented names, µs, one run | 4.8 | 25 |

The first fold ran regular expressions and the normaliser over the whole name, and that last transfer took 309 µs: a few accounts could have slowed every block. It now looks each character up in a table.
Java 25 and Node agree on every code point below U+20000, each tried in three places of a name.
