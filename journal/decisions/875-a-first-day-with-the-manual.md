# A first day with the manual

The product was tried from README.md and docs/ alone, at commit `c0b6c622`, on real processes on a crowded machine. Each
step ran once, and no time here is a measurement.

## What worked as written

- A fresh clone with an empty Maven cache and Java 17 first on the path: `up`, the tour, `test -DskipTests` and one test class.
- The release, unpacked under a name with a space. It founded a private network of four in euros, from a sheet in
  Windows-1252 with semicolons, a title and a total, one in UTF-16 with tabs, and one with a byte order mark.
- On that network: payments, a poll, records, both kinds of mirror, `prune`, `audit`, and a node that was killed and
  restored without its data. That node then gave the same statement, tally and records.
- A folder of version 1's `up`, with its receipt, its post, an unsent action and a repeated payment.
- All of `examples/run`, and every snippet of docs/APPS.md.

## What did not

No slip paid twice, lost confirmed data or leaked any. `SlipsTest` has each row but the last, and was seen to fail on each.

| Slip | What happened | Now |
|---|---|---|
| `poll vote 0 -1 yes`, or `--coop -1` | The command waited until its timeout, and blamed the node. | It refuses a negative number while it reads the arguments. |
| The same in the Java library | The encoder threw on the connection's thread, which failed or stranded the other requests of that message. A gateway's one careless caller could so hold up the rest. | `Connection.append` takes the half-written request out, and fails it alone. |
| A quorum above the roll, or a poll of two years | Each try published a new roll, at the convener's cost, before the poll was refused. | Both are checked before the roll is drawn up. |
| `record delete` | It said "writes". With `--expect 0` it said "done" of a record that did not exist. | It says "deletes", and refuses version 0. |
| A second `record put` of a key | The message did not name `--expect`. | It does. |
| A mirror whose key is not trusted | "Shown only to members" suggested enrolling the key, which does not help. | It names `trusted-readers`, or `access reader`. |
| `poll show --out` | It wrote in place, and made no folder. | It uses `WholeFile`, as receipts and statements do. |
| `--until "2027-03-01 18:00"` | Refused. | Accepted. |
| `prune` with nothing to drop | It said "Dropped". | It claims no more than it knows, and says how to free more. |

Checking the sign in each query's constructor would have mended only the queries, and each new one would need it again.
Catching the encoder's refusal covers every request, and costs nothing otherwise.

The protocol page lacked sort 48. Its formats for polls, records and envelopes, its sorts and its domain strings were
compared with the code, and every identifier that the manual's prose quotes was searched for in the sources.

## Left as it is

- `--receipt` and `--out` replace the file that they name. They replaced even a key file, which they now refuse.
- A quorum that fits the list but not the roll, once the ledger has left out treasuries, still leaves an unused roll. So
  does a repeated `poll roll`. `poll clear` returns its memory.
- `LedgerClient` cannot tell a request that has no encoding from one that a node calls malformed, so it tries other nodes.
- `reference erase` speaks of a post, and with a position beyond the order it waits for its timeout.
- Not tried: PostgreSQL, webhooks, Web Push, the page, `.xlsx`, systemd, and pruning with anything to drop.
