# Trying version 4's votes, keys and sheets

A trial by somebody who wrote none of it. The right outcome was worked out from the members' guide first. Four real nodes were founded by `coop found` under the release 876a4b42, killed, restarted
with this one and upgraded. A poll, an election and a guardians' recovery were open throughout.

## What held

| Tried | Seen |
|---|---|
| All nodes paused for 124 s, past the ends of the poll, the election, the recovery and the delay of a closing | Each ended 124 s later. Until then a ballot counted, the seating and the closing were refused, and the old key was shown. Tally files from before and after the pause verify, each with its own time |
| Two of four paused for 45 s, across two elections and a recovery that began after the first pause | The command and the TypeScript library gave the same ends, 45 s later. The mirror had the account as locked, and its card over HTTP had the old key 3 s before the new end |
| A ballot from version 3, replaced three times | Counted once, as the last |
| An amendment for a clique's roll, while the members' election from version 3 was open | It waited for that election, and the seating dropped it |
| An amendment that was voted down by a replaced ballot | One officer could not adopt it, and its convener could not clear its poll |
| Dissolving a treasury with bylaws, with one vote from before they were adopted | Refused |
| Two won elections, the later seated first | The earlier was refused |
| A voter outside a private space, with no other key | Lists its polls and rolls, and saves a tally that verifies |
| A thief's key that has made a closed space and halted the account | `access recover` with the key that the owner holds is cast without any option. For a new key it is refused, since a locked account cannot hand over, and cast with `--leave-behind` |
| One of two approvals taken back | The other was carried by one more officer, and the first needed two |
| Old results behind a name, an array, a shared formula, another worksheet or a table | Refused. Their sound twins were read |
| Eleven odd names in a register, without a balance | Three were refused with the way out, such as `Unit 12-3-45`. None was misread |

## What broke, and is mended

| Bug | Cause | Now |
|---|---|---|
| The command paid an old 4, where LibreOffice calculates 9 | The formula used a name with a relative reference. POI reads that as from A1, and there it agreed with the old result | Such a name is refused. The rule goes by the name's text, since POI's tokens do not tell a table's column from a relative range |
| Both readers paid 5 from a cell whose conditional format shows -5, hours or nothing | Only the cell's own format was asked | A cell must read the same in every conditional format that covers it |
| Both read a row of height 0, and a column of width 0 | Only the flag `hidden` counted | They are hidden |
| The page believed the stored values of a what-if table | Its library reports those cells as typed | It refuses that workbook. It does the same where the library may have dropped a conditional number format: in the file's extension, or in a rule by dates or errors |
| `--dry-run` and the TypeScript forecast said that dissolving a treasury with bylaws takes effect at once, and the ledger then refused it | The rule is the ledger's own, and not part of what both share | Both libraries read the bylaws for that one motion. `PollCommandsTest` and `polls.test.ts` failed without it |

The conditions of a format are not evaluated. That would take the evaluator, which the page lacks, so a rule that would round an amount refuses it even where it does not apply. Rules that only give
a colour change nothing. The first two bugs were paid on the real nodes, and refused there afterwards. Eleven shared cases are new. The command failed seven of the first ten before, and TypeScript eight of all. Excel was not at hand,
and LibreOffice's export to CSV ignores a conditional format, so what those cells show is taken from the file format.

## Open

- **After an outage, the command of 876a4b42 shows a recovery as done that is still pending,** with the new key, and without the lock. It calls that proved, beside its note that it is too old.
  Nothing moves wrongly, since the ledger decides. That is the price of [keeping an account's read in its format](v4-running-time.md#where-it-lives), and the changelog tells programs to upgrade. The error is the sum
  of all outages, so it never goes away. A node could make such an answer undecodable for old libraries, as it is for a poll. That was not tried. No test is expected to fail for it, since the fault is in the old release.

## A second reading of the changed tests

None is looser than the new behaviour warrants, and none was restored.

- `MembersVotesTest`: four tests of late ballots moved to version 3's frozen rules, and the fifth asked for the impossible. `noBoardPlantsAnElectionForYearsAhead` makes 20 calls in place of 60, but now requires each to succeed. The test of a hidden election
  moved to `PrivateDoorTest`. The other changes follow from amendments being polls.
- The tests of delays found their networks with a longer gap, and make blocks through their waits, with the same times and assertions.
- The shared sheet cases: ten of 162 changed. Six have other words for a refusal. Two are now refused by the page, as the manual says of formulas. One is read in euros, since a cell shows `3 EUR`.
  One, whose euros show as hours, went from read to refused.

## Not tried

The page itself in a browser, the mirror's notifications, PostgreSQL, a rescue or a new disk after an outage, lying clocks, and any load.
