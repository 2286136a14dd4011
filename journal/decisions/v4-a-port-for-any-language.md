# A port for any language

**Problem.** A Python program could encode a transfer by hand in thirty lines, but had no verified receipt, no outbox and no sealed reference. A third
library would have had to repeat all three. The mirror is already a verifying client that keeps running.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where an action waits | `KeyedOutbox`, which plans, seals and sends by the `Outbox`'s code, and stores by key. One thread commits for all who wait | The outbox's folder. By its code a payment takes eight syncs under one lock, and lists the pending files. It also refuses an equal payment, which a till makes all day |
| Which file | `port.db`, locked for one mirror | The mirror's database, which may be dropped and loaded again, and which a second mirror takes over |
| A key whose action has expired | It stays *expired* | Signing anew on a repeat. A till that was told no takes cash, and a late copy of its request would then pay too. For the same reason *unsent* is stored |
| Another device has taken the number | The first call signs again, with a new block of numbers | Answering *displaced*: with numbers reserved by the thousand, each payment from a phone would fail one here |
| What "the same body" means | The parsed operation. The deadline is in the query, since a repeat has less time left | The bytes, which differ with the order of a dictionary |
| The status of a refusal | 402, so that 200 means paid | 200 with a verdict, which a program that only checks for errors takes for a payment |
| Amounts | Integers in the smallest part, as in the nodes' JSON. `25.0` and `"25"` are refused | Decimal strings, with which 25 and "25" would differ a hundredfold |
| The receipt | The protocol's, with the whole file at another path | The file in each answer. It holds the genesis, of 300 seats |
| Which operations | Transfers and links, also from a treasury | Any operation in hexadecimal. The token could then add a key, and own the account for good |
| Web pages | Refused by `Origin`, `Sec-Fetch-Site` and `Host`, beside the token and the content type | The token alone, which somebody would paste into a page |

A sealed reference needs the names on the payer's last thousand lines. From version 4 on they matter only for older invoices, so the port reads them once in ten minutes.

## Figures

Real: `PortBenchmark`, one run of 10 s for each line. Four private nodes, the mirror and the caller had eight cores of a shared machine. A hundred accounts
paid, the first far more often. The load is closed, so the nodes' wait limits the rate. The balances agreed with every answer, and a key took 905 bytes.

| | A second | p50 / p99, ms | The mirror's processor time for each, µs |
|---|---|---|---|
| The first 10 s after a start, in batches | 2,847 | 492 / 2,818 | 887 |
| The first sealed references, on 1,000 connections | 1,865 | 442 / 2,261 | 1,474 |
| One at a time | 9 | 109 / 161 | |
| 1,000 connections | 6,641 | 144 / 199 | 215 |
| Batches of 100 | 11,145 | 177 / 217 | 137 |
| Batches of 1,000, from one account | 12,023 | 250 / 338 | 140 |
| Batches of 100, with sealed references | 5,994 | 322 / 508 | 600 |

With the syncs that [guard against a lost store](../bugs/bug-v4-a-lost-key-in-flight.md), at `01baecf5`, one run of 7 s for each line on eight cores of an idle machine gave 4,202 a second on 1,000 connections, 8,805 and 9,434 in batches,
and 4,524 with sealed references. The shorter warm-up may explain a part of that.
