# Trying fences, needed nodes and the last speed work

A model that had written none of it read each change for its weak spot, and then tried it. The machine was overloaded throughout, so no time here is a measurement.

## What broke

| Fault | Now |
|---|---|
| [A mirror that was taken for dead paid a key twice](../bugs/bug-v4-a-mirror-passed-its-successors-fence.md) | Mended |
| [`Rs.500` weighed half a rupee](../bugs/bug-v4-a-point-after-a-currency.md) | Mended |
| [A treasury's paid key got 402](../bugs/bug-v4-a-treasurys-paid-key-got-402.md) after a lost store | Mended, unless the allowance is used up or the treasury locked |

## What held

| Mechanism | Trial | Outcome |
|---|---|---|
| A needed node's graph goes on without its ledger | Four real nodes under the recorder. One was throttled or its ledger held, often while paused, deaf or cut off. The spare one then went, and up to all the rest lost power. It came back on its own, an old or an empty disk. 3 turns in one epoch, and 13 in 50 epochs with returns by snapshot | Every promise was kept |
| The same, with liars | `FalseHeightsTest`, simulated, 16 seeds. Four of 13 claim false heights, give their shares to one node, and then send only statuses. The laggard is needed, and others lose power. Versions 3 and 4 | No violation, and blocks went on |
| Fences, after the fix | Four real nodes, two tills with a key each on one account, and the command as a third device. Four times in a stall, a successor started from an empty or an old folder while the first mirror was paused or running. Once the successor was killed before its fence | None of 220 keys was paid twice or wrongly answered. 22 answers were 409, and 6 named the other mirror |
| The port in version 3 | A real network of `876a4b42`, then resumed and upgraded by this release | 503 with the reason. After the upgrade the same mirror paid that key once. The stored balance was right |
| Loading the state | Four real nodes with 140,000 members, all with guardians. One was killed or lost power five times in 37 s, and never finished starting in between. Later it got an old disk | Every promise was kept, and all balances were right |
| The same, damaged | A table of 200,000 records with a flipped bit, zeros or a lost end, before or after the store opened, 24 times | Each scan or opening failed. None gave a part for the whole |
| Certificates on a thread | The built TypeScript library, 60 calls at a time, behind a proxy that forged a quarter of the headers | 2,880 calls succeeded, and none of 192 forgeries was believed. The thread judged 81 false. The program ended by itself |
| Forwarded actions in shared batches, and the cheaper replica | Read. In the first row's runs, clients sent 2,152 forged actions | None was applied. No trial had a node that forwards forgeries |

**One run of the first row failed,** at its first turn: the recorder did not see every node serve within 120 s. It had three cores, shared with other work. The logs show that the returning node served after
112 s, of which Java's start took 21, while one of the recorder's own checks took 31 s. The same seed was then run once on eight cores and a later commit, and is the run of 13 turns. That return took 38 s there.

**A device beside a busy till is often displaced.** The command takes the account's next number, and a till that pays every second has used it first. 7 of its 9 payments ended so. Each said that it would never apply, and none did.

## Not tried

- A node whose room for waiting rounds is full, so that it leaves them to blocks. No real node had to start again for blocks that its peers had lost, either.
- Memory while a ledger lags for longer than some seconds, or under a heavy load.
- More than four real nodes. Forged relays across a change of keys.
- A rescue under a running port, and a private network.
- Weights in workbooks, beyond the existing cases. Labels that differ only in case, such as `5m` and `2M`, count as one unit.
- Longer rounds in an overload, and the pacing of stragglers, were only read.
