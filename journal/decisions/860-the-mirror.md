# The mirror

A bookkeeper could ask the ledger no question. The largest co-op has 240,000 accounts, and at the peak about 8,000 new lines a second.

## Where the rows come from

| Option | Against it |
|---|---|
| Filtered feeds | One holds 200 accounts, so it takes 1,200 of them, and a read of every account to prove each complete |
| The whole feed as server-sent events | 770 bytes an entry. It gave 32,000 entries a second, which filled the node's uplink |
| A second ledger, which executes the blocks | It holds all 10 million accounts to show 240,000, and blocks have no texts |
| **Whole blocks for lines, and proved reads for the rest** | The rest is as of later positions than the lines. It needs a trusted key, so `--account` keeps the filtered feed for those who have none |

Claims are read, not worked out. The rules for rents, months and accepted tenants would otherwise exist twice, and they changed while this was written.
An entry only marks what to read again. Those marks are rows, in the entry's own transaction, so the first load, a catch-up and a restart are one mechanism.
A sweep finds what changes without an action.

After a rescue, lines are cut back by position. Everything else is read anew, because a read may have come from the lost branch while the cursor was still before it, and a row that was deleted there leaves no trace.
A filtered feed's entries are held back until the chains that they lead to equal the proved ones. Checking afterwards would have let a webhook skip a payment.

## Keeping up

`MirrorBenchmark FOLDER 30 --state-gb 0.02 --node-cores 4` runs four real private nodes with 2 million members, and an SQLite and a PostgreSQL mirror side by side. Both start empty, 30 s before a minute of the peak.

**The first version failed.** In each of three runs on a quiet machine both mirrors were 47 s behind after that minute, and 100,000 accounts were still to load a minute later.
The databases were not the cause, since both were exactly as slow. A node serves one client's lines, lists and blocks in one queue, one at a time, and the mirror kept up to 128 reads of old lines ahead of each megabyte of blocks.
It also fed on itself: an account's first balance was worked back to where the mirror began, so the longer the load took, the more accounts needed such a read.

Now at most two reads of each kind are in that queue, old lines wait while the feed is over a second behind, and a first balance waits for the cursor to pass the account's last line, which needs no read.

**It still does not keep up** ([905](905-testing-the-mirror-and-sealed-references.md#keeping-up)). One run with 39,640 accounts, on a machine so busy that clients' own p99 was 13 s, stayed 4 to 8 s behind at 7,000 to 14,000 transactions a second. It was 19 s behind after its own kill, and 0.5 s within 6 s of the peak's end. In both databases every account equalled its proved statement.
The first load stands still during a peak, as it should, and otherwise takes a few hundred accounts a second, which is the node's ration for one client. The next idea is to spread those reads over the co-op's other keepers.
