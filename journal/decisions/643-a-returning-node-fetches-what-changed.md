# 643: A returning node fetches what changed

After a minute of the peak, every piece of 1,024 accounts differs, so a node that was away fetched them all.

| Option | Against it |
|---|---|
| Send the donor's log since then | It reaches back only one sweep: a minute of the peak at two million members |
| Go by the position of each account's last line | A role or a freeze changes an account without a line, and nearly every piece has one such |
| The node sends a fingerprint of each record | 8 KB a request, which each answer repeats |
| Positions of last changes in the record | A format, and more to hash |
| **Stamps in the donor's memory** | 16 bytes an account and 0.15 µs an action. A donor that has started since sends everything |

The stamps say since when a record, its beginning and its end have stayed. They know no fields. The patched piece is checked against its hash, as any is.
The owners' trees are fetched from the top down, skipping what the node's own tree names.

Real, one run each of `LedgerBenchmark return`, on a crowded machine, without a network. The node held the founding state, whose records are a third shorter than used ones.

| Members | Away at the peak | Accounts, MB, and all of them by estimate | Trees' pages, MB | Checking | Installing and loading |
|---|---|---|---|---|---|
| 2 million | 150 s | 117, of about 230 | 36 | 5.3 s | 8.1 s |
| 10 million, before there were trees | 120 s | 196, of about 900 | | 17 s | 23 s |

Twenty minutes away were not run. Nearly every account has then changed, at about 75 bytes each: 150 MB at two million, and 660 at ten, by arithmetic.

**Left.** Each piece is hashed three times: as it comes, as it is installed, and as the state is loaded. Pages that were freed while a node was away stay on its disk until their numbers are used again.
[load-13](../bugs/load-13-a-return-into-an-overload.md) stays open: a quicker snapshot shortens the lag, but a ledger that is no faster than the others never makes it up.
