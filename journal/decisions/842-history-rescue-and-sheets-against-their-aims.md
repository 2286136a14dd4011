# 842: History, rescue and sheets against their aims

Real processes, unless it says otherwise.

## Old reads and the long run

Seven nodes with three archives and 100,000 members. The first three rows ran side by side on a quiet machine of 32 cores, three times at `04df6a74`, with 30 MB of old posts and `--keep-mb 1`. In brackets is `836434b9`, run in turn.

| Run | Given up | Reads' p99, ms |
|---|---|---|
| `--wan --client library`: 2,000 actions and 600 reads a second for 20 s, all of old posts | none | 328, 328, 332 (377, 358, 342) |
| The same with one node killed and one paused | none | 512, 473, 510 (500, 506, 528) |
| `long-run.json` with its faults, at half its rate, in 50 s | none | about 2,015 in all six: the fixed client waits 2 s for a dead node |
| All 900 s of it with its faults, at 500 actions and 150 old reads a second, with 0.2 GB of posts. Everything shared four cores of a busy machine; one run | none | 2,023 |
| The same at 2,000 actions and 60 old reads a second from the first moment, on those four cores | **50,206 actions by second 190, when it was stopped** | |
| There too, 40 s at 300 a second, and then 90 s at 2,000 with 600 old reads, without faults | none | 518 |

The fifth came first, and the fourth is a lighter load, not a mend. Cold nodes fell behind at once, the fixed client sent some fifteen retries for each action, and the runner took one of the four cores.
Goodput stayed near 1,000 a second, half of what the same cores gave once warm, and did not recover. No fault had begun. The whole workload, with 20,000 a second and 50 GB, has not been run.
No run read a receipt from the shards, at either commit. In the third row the coder took 0.14 to 0.18 of a core, since coding waits only above 25,000 a second.

## The code for history is not smaller

Counting every file about archives, gaps, pruning, periods and shards, it has 12,800 lines where version 1 had 5,700. [753](753-why-the-protocols-for-gaps-stay.md) proposed retiring `archive release`, for 600 of them.
That was not done. It would not come near the aim, and even without all of the archives' 4,000 lines it would be missed. Users would gain nothing, and would lose the only way out of a period that cannot be sealed.

## Seeds

Of 200 fresh seeds of `SealedHistoryTest.nothingSealedIsLost` (847001 to 847200), none lost anything. One failed, since it demanded an admission the moment its faults had healed, and the ledger said `too many seats`, as the manual allows.
There alone the test now lets history settle and votes once more, which must succeed. All eight bugs of start-up and rescue that are planted for the disasters are still found.

## The move

`WaitForTheMove` now loads version 1's ledger once if the proof of the move is there within 2.5 s. Keeping the copy through a longer wait was rejected: a node that is killed then and run with the old release would keep its erased texts.
The gain was not timed by itself. On four shared cores, `RATE=60 lab/move` lost nothing, both `running`, with a pause of 13.5 s, and `killed 1`.

## The scripts that showed version 1's faults

All now pass. Eight had to be ported to intended changes, with their verdicts as they were.

| Script | Change |
|---|---|
| The five of rescues | Each co-op has its own `accounts.csv`, and reads without a pass need `reading = open`. Three required archives now take a vote |
| A feed behind nginx | `reading = open` |
| A release's owner | It copies `CHANGELOG.md` too |
| Joining in Firefox | It saves the key file first. Only Firefox 153 was run, not 134 or WebKit |

Six browser tests had no record of having failed: those of a request on a second device, a rent's spelling, the member's month, an old picture of the network, a ninth key and the key file. Each failed with its bug planted in the page.

## Sheets

Eleven sheets were saved again in 600 ways: pay runs, registers and members with and without decimals, enrolments, spaces, roles, posts and co-ops. None was misread, and the page's reader agreed with the command's on its four.
One refusal had no cause: a register whose headings take two rows. That is mended. These stay refused, with their line and value: `1.2E+03`, which is what a spreadsheet makes of a long number by rounding it;
`35-`, which is a debt to one bookkeeper and 35.00 to another; and full-width digits.
