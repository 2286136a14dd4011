# What waits comes first

**Problem.** A model tried the page as a new member, in Chromium at a phone's size. An officer was told of no vote, and had to type the treasury's number to find
Agree, 1,070 px down. A new invoice was a folded line near the end. With eight polls, the box for a post was 5,500 px down.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where | One card above the balance, which is absent if nothing waits | A tab of its own, which nobody opens unprompted |
| How a matter is answered | In place, by the same list and dialog as further down | Links to other tabs, which land on a long card |
| Strangers, who can send invoices and name anybody an officer | One folded line for each kind and account, three votes of each, and eight accounts, which are not stored and can be hidden | Storing each account that names the member: that list would grow for good |
| A guardian's vote | A link | Agree in place. The warning about thieves must come first |
| The cost in reads | A look every 15 s, which backs off as all do, and at once when the member's account changes. It is one read for each space without polls, and up to seven for a treasury | The balance's 1.5 s |

## Smaller faults

Each is in `first-sight.test.ts`, but for the last two.

| Fault | Now |
|---|---|
| A stalled pay run showed only a busy button | It names the setback, and has *Stop waiting* |
| "You have been paid" appeared above the screen | It stays in sight |
| Answer, Erase and Ban were 28 px high | 44 px, and further apart |
| A search found nothing for `40,50` or `2027-01-10`, and a month as first day ran until today | Both are found. The last day may be empty |
| Bylaws could need more ballots than voters, and needed another poll's roll | The first is refused. They draw a roll from the space's members |
| A slate of whom all must decide had no warning | Its proposer and its voters get the one that officers get |
| A run's unknown account had no row; a ballot said "option 2"; a removed member was offered Join | The row; the option's text; Join is folded away where no invitation is known |
| A run's review had no names, and a sheet in EUR was told of "one credit" | It shows the file's names, as only the file's word. The message names no unit |
| A treasury without a key listed the device 0100-0000-0000-0000 | It says that it has none |
| Lifting a ban was called "Remove or unban" | "Lift the ban" |
