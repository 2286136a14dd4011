# A busy node hands actions on

**Problem.** Every byte of an event is uploaded 299 times, so 200 Mbit/s carries about 400 actions a second, and the
largest co-op brings 4,400.

- **Handing on.** The surplus goes in small parcels to near peers whose recent events are light. It costs one hop and a
  second signature check, and the sender must notice a carrier that fails.
- **Relaying** (`91f5b9d`, removed in `a8a38b2`). A large event goes to 17 random relays, and each passes it to 17 more.

`./commons sim --nodes 300 --peak-seconds 5` at `91f5b9d`, with and without `--set relays=true`; one seed.

| | Handing on | Relaying |
|---|---|---|
| `peak`, p50 / p99 in ms | 836 / 1,072 | 805 / 1,026 |
| bytes received per action byte | 1.44 | 1.48 |
| pulls | 38,156 | 61,442 |
| longest uplink queue | 90 ms | 115 ms |
| `third-down` | jammed | jammed: 119,000 actions open after 5 s, and about one round a second |

Both `third-down` runs were stopped unfinished, since that commit had the jams of journal 008, so they do not rank the two.

**Choice: handing on**, although relaying was 4% faster when all was well. Relaying needs events four times as large to
be valid, which liars may then use too. A silent relay keeps a large event from 17 nodes, and with wide events that holds
up everything they hear next, whereas a silent carrier delays only its own parcel. And only handing on serves a node
that cannot make events at all: one that has just restarted, is following blocks, or lags.
