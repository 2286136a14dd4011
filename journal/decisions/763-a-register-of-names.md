# A register of names becomes invitations

A co-op needed a 200-digit code from each member, and one that joined later could bring no balances.

## The design

These were reasoned, and only the chosen ones built.

| Question | Chosen | Against the others |
|---|---|---|
| The balance | One action opens the account, sets its limit and moves its balance from or to the steward | Three actions need a plan on disk, and an invited account's key cannot pay, so a debt could not be made. Balances that wait in a treasury need its officers for each member who comes |
| Once only | Each link's key follows from the steward's secret and the name, and a key opens one account | A hash of the name on the ledger would hold for any steward, but lets operators confirm guessed names |
| What is done already | The steward's own statement, whose reference has 8 bytes of the key | A log on the device can be lost, and is wrong after a rescue. Sending all again costs a refusal for each row |
| A corrected name | A new name is refused while an earlier one is missing | It would get a second account, and a second balance |

## Times

`MEMBERS=N npx playwright test money.benchmark.ts --project benchmark`, in `web/`. Real: four nodes and the client on four cores of a machine whose load was 25 to 130. One run each, in seconds. A command's times include about 2 s to start.

| Members | 10 | 10,000 | 300,000 |
|---|---|---|---|
| The command, by the Java library, invites them; and repeats that | 2.9; 2.6 | 11.7; 6.0 | 129; 40 |
| It sets a limit; pays on credit; lists the limits | 2.3; 2.3; 1.8 | 2.7; 3.3; 2.8 | 3.8; 3.1; 4.6 |
| It saves a statement with a line for each, and its proof; verifies that | 2.0; 1.2 | 2.7; 1.7 | 4.5; 3.5 |
| TypeScript reads the register | 0.01 | 0.29 | 5.8 |
| It sets a limit; lists the limits | 0.19; 0.07 | 0.25; 0.23 | 0.23; 2.4 |
| It makes that proof; checks it | 0.11; 0.05 | 0.47; 0.11 | 4.9; 2.4 |
| It invites as many more, up to 10,000; and repeats that | 0.6; 0.2 | 21; 10 | 23; 12 |
| The page, in Chromium, invites as many | 2.3 | 19 | 25 |

The worst gap was the page: **160 s for 10,000** at first, and the library 43 s and 32 s. The column for 10 is from that code. The guess was that signatures cost most. A profile showed 31% in pairings and 15% in `fetch`: a browser keeps six requests
open, so each block brought a few receipts and cost a check of its certificate. In Node two thirds of 3,000 actions also seemed unanswered while they queued. `submitAll` now sends 256 in one exchange. The repeat gained from reading cards in the same way,
and from making each key once and importing it only to sign, which had been 58% of its time.

## Two runs at once shut the steward out

On four real nodes a run of 20,000 was killed, two more were started together, and a node was killed. No row was paid twice, but the slower run had each row refused as *already enrolled*, looked its account up and went on.
That used up the steward's allowance for failures, for five hours. Now any refusal ends a run, and 16 rows go ahead of the rest. The same steps then gave 20,000 accounts and the right balance to the cent, and a further repeat the same links.

A co-op with a newcomer's budget also spent all of it on the first 2,011 of 3,000 rows, and heard why after 30 s. The budget is now checked first.
