# Trying schedules

Somebody who had not written [schedules](v4-on-a-date-and-together.md) read the rules, and then tried to pay twice, early or with another's money, and to strand or
mint held credits. That was on four real private nodes by the guides, and through the check from outside.

## Found, and mended

| What happened | Cause | Mended by | Test, seen to fail |
|---|---|---|---|
| **A payer destroyed a deposit that it had made.** A second held row took the first one's place, so the landlord lost it, and the balances no longer added up to the supply | An escrow lies under a mark of 64 bits, and only "a name is paid once" kept two apart. That goes by another hash of the name. Two names with one mark took 19 s to find on eight cores | A schedule is not sent while an escrow has one of its keys | `SchedulesTest.aNameWithTheSameMarkDoesNotTakeThePlaceOfWhatIsHeld`, with the two names |
| **The same for runs.** A run whose name has another's mark replaced its record, so a batch could be paid again. A treasury's key could have paid one batch twice out of an approval, in place of another | The record's key was taken to be free if the name differed | Version 4 refuses such a run as *run differs*. The frozen rules were left as they are | `SchedulesTest.aRunWhoseNameHasAnothersMarkDoesNotMakeThatPayableAgain` |
| **`--on 2026-02-01`, typed in January 2027, paid at once** | A first day in the past is due | Both libraries refuse to propose a new schedule from before yesterday. One that the ledger has can be repeated | The command's run showed it. `ScheduleCommandsTest` has it |
| A feed and the node's JSON showed a held row as paid to its recipient, so a till would have handed the goods over | The movement named both parties, and had a flag that older code ignored | Its recipient is the escrow, and JSON says `heldFor` | `SchedulesTest.noEntryShowsHeldCreditsAsPaidToTheirRecipient` (*) |
| Any member could spend a mirror's allowance, with a long schedule or with 64 lapsed rows for a mirrored account | Rows were charged to their sender, and the mirror returned whatever had lapsed | Rows are charged to their proposer, and a mirror returns only its accounts' own credits | `SchedulesTest.rowsAreChargedToTheirProposerAndNotToWhoeverSendsThem` (*) |
| An invitation threw in a block whose time was near 2^63 ms, which would stop every node. It takes over a third of the clocks | Six rules add a span to the time | The ledger's clock stops at 3 × 2^61 ms | `HostileActionsTest.aDeadlineCanBeSetAtTheLastMomentThatAClockCanShow` |
| The receipt of a return read "return 7.00 from the payer to the recipient" | One phrase served both directions | "that A has pledged to B" | |

(*) The author found these two. No record is left of their tests failing.

The other things under such a mark were read again. A second schedule or invoice with one mark is refused, as if it had the same name.

## Open

**A payee can stop a short list.** Wages for two were approved, with the reference "Extra". One of the two then sent the treasury an invoice "Extra" for 1.00. On the
day their row was beyond that invoice, and so nobody was paid. Nothing is lost, and the mirror says so at each try. `SchedulesTest.noPayeeStopsTheWagesOfTheOthers` is
expected to fail.

| Option | Why not yet |
|---|---|
| Leave the row out, as a run does | A short list applies wholly or not at all (promise 362) |
| Pay it as an ordinary row if the invoice is not accepted | An unaccepted invoice that was paid by hand would be paid again |
| Each row says whether it pays a debt | An invoice that comes after the proposal, and is paid by its link, would be paid again. A claim does not say who paid it, so that looks the same as a payee's trick. And a creditor could still stop the list, by forgiving |
| An invoice that is smaller than the row, or came after the approval, does not claim it | The payee then bills the whole amount beforehand, and has a friend pay one credit of it |
| Refuse an invoice that is named like a scheduled row | The refusal confirms a guess at the rows, and an honest creditor cannot bill |

So only leaving the row out neither pays twice nor lets a payee stop the rest, and that would narrow the promise. Meanwhile `schedule add` and `schedule send` name the row and the invoice. A row without a reference pays no invoice, so the guide's wages have none.

**Built and removed.** `b68b2e90f` left the row out where one payer pays several accounts, and kept trades whole: there one side could pay a little of its invoice, lose its row, and still get the other's.
It made the expected failure pass, and was taken back because it narrowed promise 362.

## What held

- An officer who approved twice counted once, and a stranger not at all. Another spelling of the name was refused. The treasury's key could neither send early nor pay the same rows as a run.
- A vote of the old board did not count on the new one, and an approval that was complete outlived the change.
- Of a swap whose first payer was frozen after approving, neither side was paid.
- All nodes were killed, and started again on 1 February. Two mirrors with different keys ran, of which one was killed three times. The wages were paid once, two lapsed
  deposits came back once, and a schedule without funds waited. Both mirrors' trial balances, the statements and `audit` agreed.
- The check from outside now has schedules in its own model, written from the guide. `outside.js run --nodes 4 --seconds 150 --rate 30 --trial schedules` has 24
  members race to send, cancel, release and return, across midnight. It kept every promise through an empty disk, a kill of all nodes, a deaf node, flapping links and a fork bomb.
  Its payers are members, and none is frozen. Full quotas and rescues were not tried on real nodes.
  It later kept all 27 checks on private nodes too, with the trial `private`. For that run alone, the runner merged both trials' settings and signed longer passes, since the nodes' clocks are ahead.
