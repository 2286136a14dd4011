# What was run on polls, records and money

[900](900-cheating-at-polls-and-records.md) has what failed. All of this is real, on four cores of a crowded machine, and was run once unless it says otherwise.

## What held

Four private nodes and a mirror ran while five kills went round the nodes. Two came back without their ledger or their whole data, and took a snapshot. Meanwhile four members raced 174 times for two slots with a payment, and sent each action twice. Each race had one winner and one payment.

- **Ballots.** Twenty voters sent three different ballots at once, and one of each counted. So it went for a second device, a stranger, a roll of one's own, a frozen voter, a recovery by guardians, and twenty ballots around the close. A fixed roll took no voter, and nothing could be cleared.
- **An election.** Fifteen officers filled their treasury with 860 KB of motions, abolished its bylaws and halted it. Fifteen others were seated all the same, once, and an old approval was gone.
- **Payments.** No write paid from a treasury, or a frozen or locked account. The payee's CSV, its OFX, TypeScript's statement and the mirror agreed with the receipts.
- **Quota.** A member with 54 KB of records and a roll moved to another co-op and deleted them. The account and the new co-op got all of it back.
- **Reads.** A stranger got 403 for each of a private space's six lists. No node's files held a closed space's value.
- **The state.** All four nodes had one hash, and `commons audit` found nothing on any.
- **A saved tally** of 2,805 bytes was refused by Java after each of 8,416 flips, cuts and additions, and by TypeScript after a flip in each byte.

After the mends the same attempts were made again, with 85 races and five kills, and none of 900's faults came back. `RandomPollsAndRecordsTest` now makes and undoes a wrong forecast before each block. The check from outside did not know which tenants are accepted. With that and 900's rules, a run of 60 s kept every promise, and all 109 planted breaches were caught.

Version 1 also founded a network with a treasury, rents and a space. After the move its members elected a board and booked a slot, and the audit found nothing.

## Times

`polls.benchmark.ts` and `landlord.benchmark.ts`, in seconds, at a load of 120 to 280. A command took 2 to 8 s to start. The large poll also shared its cores with one or two other networks.

| Voters; ballots; records | 10; 11; 496 | 300,000; 5,001; 20,000 |
|---|---|---|
| The command opens a poll | 4.0 | 34, and 22 without those networks |
| It votes; shows the tally; lists the voters; lists the ballots | 6.4; 2.8; 3.4; 4.7 | 3.0; 3.5; 5.1; 3.7 |
| The page shows the polls; the first ballots; the first records | 0.5; 0.1; 0.2 | 0.4; 0.2; 0.2 |
| It reviews a poll; opens it | 0.3; 2.2 | 3.2; 9.1 |

Only the drawing of a roll grows. The first large run stopped at voter 5,001, for whom the benchmark has no key.

| Members; tenants | 10; 10 | 10,000; 5,000 | 300,000; 5,000 |
|---|---|---|---|
| Collecting, since 776: the command; the page | 3.3; 1.3 | 8.9; 4.5 | 7.8; 7.5 |
| Arrears: the command; the page | 2.0; 0.1 | 3.6; 1.3 | 3.3; 1.4 |
| The command accepts an invoice; pays a part; forgives; refunds | 3.6; 3.5; 3.7; 3.2 | 4.6; 3.5; 4.3; 4.2 | 5.9; 6.4; 4.9; 4.7 |

## The changed tests, read again

- `ChainCheck` and `BooksCheck` read a write's payment from its own fields, and not by the product's `credit`. They are as strict as before.
- `HttpTest` still demands an exact count of reads, which rose by the six new lists.
- The fuzzer's specimen gave three of its eight transfers to a roll, a poll and a ballot, and keeps every kind that it had. Its space has no record, so the fuzzer starts from an empty range there.
- The outside model lets a frozen account cast a ballot and nothing else, and still stops a locked one. The recorder freezes no voter, so only `MembersVotesTest` tries that in CI.
- 776's replacement asks less than the expected failure did, which wanted no trace of a stranger in the landlord's tree. It is as strict about what is owed, and also tries a cent and a collection by the payer.
- Version 1's Java example compiles. `import Operation.Join` and `import Operation.*` do not, though 850 says that no caller changed. `import static` works with both versions, and no document of version 1 showed either, so the changelog has that step.

## Not run

Lying nodes beside these attempts, Firefox, PostgreSQL and a rescue. The recorder makes no stranger's bylaws and no election that is too far off, so its model of those two rules is untried.
