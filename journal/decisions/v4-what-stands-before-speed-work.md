# What still stands between version 4 and speed work

No speed work begins while a known loss or wrong answer has a fix left to make. Causes 1 to 5, 7, 8 and 10 of the closed list now have
their mechanisms, and so have the page's items 1 to 14. This entry lists what they left, so that a green CI is not taken for that gate.

## Wrong answers that had a fix left

| What | Test | What became of it |
|---|---|---|
| After two rescues from one backup, or over 1,000 lost accounts, a number in an old sheet paid a stranger | `RenumberedTest`, passes | Mended: [accounts are numbered in series](v4-numbers-in-series.md) |
| A period that backups could restore stayed unreadable behind eight that were lost for good | `LostPeriodsTest` | Mended: [the seats choose what to try](../bugs/v4-lost-periods-wait-for-nobody.md) |
| A landlord's arrears listed months after a delayed motion had stopped the rent | `OwedOrPaidTest`, `DuesTest` | Mended: [the landlord's tree has the pending stop](../bugs/v4-a-stop-that-no-action-brings.md) |
| A voter outside a private space cannot read their own poll, and so cannot replace a ballot by the command. An elector sees a few members' numbers | `PrivateDoorTest`, `PollCommandsTest` | Mended, by [compartments](v4-compartments.md) |
| A recovery, a treasury's key and a key that is voted out are not checked for closed posts that only they open | `KeysThatHaveLeftTest` | Mended: [the new key takes over](../bugs/v4-keys-that-have-left.md) |
| Two devices can open one poll twice | `MembersVotesTest` | Mended: [the ledger refuses the second](../bugs/v4-one-poll-from-two-devices.md) |
| A row paid a link's terms again once the link was 400 days old | `NamedDebtsTest` | Mended: [its terms stay](../bugs/v4-a-links-terms-stay.md), for up to 58 GB a year at ten million members |
| A row could repeat a request that was paid under version 1 (k-17) | `Version1NetworksTest`, `version-1.test.ts` | Mended: [the libraries search the statement](../bugs/v4-a-row-after-version-1.md). The ledger cannot know |
| Paying by hand and confirming a link in the same second could pay twice | `TwoDevicesTest`, `once.test.ts` | Mended: [both take the same number](../bugs/v4-by-hand-and-by-link-at-once.md). A device with another action outstanding is a stated limit |

Speed work began once these rows were mended. Trying them then found more, of which the losses are mended ([keys](v4-trying-the-gate.md),
[grants](v4-trying-the-leaks.md)). One wrong answer is open: JSON's `/tenants` [can list a mandate that has ended](v4-trying-rents.md#open).

Version 3's libraries also show a delay as ended too early after a stall. No later release can mend those, so the changelog says to upgrade them.

## Checks that are owed

| Check | Wanted | Run |
|---|---|---|
| Fresh disasters | 2,000 | About 670, of which 36 since fetched blocks share their syncs |
| Fresh seeds | 20,000 | 20,000 from 41,000,001 passed at 53788f1b, before the replica's pacing changed. 100 since |
| The model of debts, rewritten from the guide by somebody who has not read the rules | 10,000 seeds | [For rents alone](v4-trying-rents.md), on 10,000. Other debts have only their author's model |
| The upgrade's pass over ten million accounts | Timed | 1.3 s on two cores, [without guardians or many roles](v4-the-ledgers-costs.md) |
| The frozen rules under the peak, before the vote | No pause | The ledger alone takes 11 to 12 µs an action there, against 9 to 10. Real nodes ran only at small loads |
| `./commons test` on four cores, and CI on a fresh machine | Run | No |

## What went against the aims

Live Java grew from 122,727 to 128,842 lines, the rules of money from 1,584 to about 1,950, and `docs/` from 31,600 to 33,600 words.
The book of debts was added beside the old forms of payment, since stored outboxes and old programs still send those. That kept every
format, and is also where its one double payment was found: a part that was paid in the new form, and again in the old.

## What the first whole run of CI taught

Each area's own tests passed, and the merged tree still failed in several jobs for reasons other than a crowded machine. Two changes caused most:

- **A stall takes a position,** now after 20 s where it took ten minutes. `Town.attempt` took that position's outcome for the action's, so a lapsed
  invitation looked accepted. It might as well have hidden a refusal. It now compares the action's id.
- **A rescue expires every older action.** Tests that kept paying through one hung. It also hid the guard on releases of history, so a mutant
  survived, until its test signed the lost votes again.
