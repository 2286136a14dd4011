# Trying the books, the page and new keys as a user

A model that had written none of them followed the guides, on four private nodes as processes.

## Found, and mended

| What happened | Cause | Mended by | Test, seen to fail |
|---|---|---|---|
| After the loss of `port.db`, a key was paid twice, or called unpaid | [Its own entry](../bugs/bug-v4-a-lost-key-in-flight.md) | | `PortTest` |
| **A list of changes without `--reason` could not be read in TypeScript,** and so nor could the council's record that held it. Nor could the removal of a seat's card | The library wanted at least one byte in those texts | It takes empty ones, as the ledger does | `council.test.ts` |
| **A node lost its seat for good at the moment of its rekeying,** and with one more down the network stopped. It had been restarted with `keys` naming the `*.retired` file, as the guide says | It took that file for its present keys, and never looked beside it | It finds the present ones by that name, changes over, and starts with them once the named file is destroyed | `KeyChoiceTest.oneThatWasToldToUseTheOldKeys…` |
| A `roster rekey` that was repeated in a stall was told to ask for a vote, though the first had seated its keys | The half-year's limit was checked first | It gets *key in use* | `RekeyingTest.aRepeatIsNotToldToAskForAVote` |
| Nine strangers' treasuries made "Waiting for you" 3,479 px high on a phone, and hid the real treasury's vote with no word | The eight lowest numbers were all unfolded, and the rest dropped | Only those in view and one more are unfolded. One line counts the others, and leads to *Keep in view* | `first-sight.test.ts` |

For the same mistake as the second, 9,307 random values of 179 types were encoded in Java and read back in TypeScript, once. It refused only stored votes, claims, rents and ballots with values, such as an empty name, that none of the actions had.

## What held

- **The port.** Thirty callers paid 990 keys, with deadlines of 20 s. Four times two nodes were paused and the mirror killed, and `port.db` was twice put back and once deleted. Each key is on the statement once. 89 got 409 at first.
- **A reader** could not halt, pay, bill, schedule or remove itself. Once removed, it was refused the balance, statement, claims and schedules, and its running mirror got no further line.
- **876a4b42's command** paid a treasury that had a reader, singly and by a run, verified a transfer's receipt, and approved a payment from it. It could not read that treasury, mirror it, or verify the vote that named the reader. The changelog has the step.
- **`--share`** misread none of 122 variants of a CSV file and a workbook. It refused weights with a currency, a percentage or a time, [until that was mended](../bugs/bug-v4-weights-as-people-write-them.md).
- **300 invoices** by weights, with the command killed midway, were each sent once and added up to the cent. `--debts`, `--names` and PostgreSQL's `paid_debts` agreed on a collected month and one paid ahead.
- **With no memory left,** a swap was refused whole, and held credits could still be released and returned. An officer's vote from the old board did not count. The trial balance added up.
- **New keys.** After the fix, the node of the third row changed over, and restarted. A node whose new keys were waiting took part in a rescue with its old ones, and then had the new ones seated.
- **The package** was installed, installed over itself, removed and purged in a root folder, with no node running. The data folder stayed. Seats' cards with markup, Hebrew and 100 letters stayed text on a phone.
- Some twenty commands gave valid `--json`. An error of usage gives none, and exits with 2.
- **`DeadlineTest`'s case of an old block** is as strict as before its change. It fails if no numbers are skipped, and if an action that lapsed early is not signed again.
