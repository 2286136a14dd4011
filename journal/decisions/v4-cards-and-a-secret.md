# Cards that do not show payments, and a secret that only the state holds

**The problem.** An account's leaf is its card and the hash of the rest. Anybody could poll it, and see each moment at which that account paid or was paid ([k-92](../bugs/bug-k-92-small-leaks.md)).
Two salts were no secrets either: a space's, to whoever had just left it, and an idle account's, to whoever had copied version 1's state ([k-93](../bugs/bug-k-93-a-forger-learns-used-numbers.md)).

## Cards

| Option | Verdict, calculated for ten million accounts |
|---|---|
| A second table with a leaf for each card | 640 MB, as [642](642-salts-cards-and-the-conversion.md) found |
| The cards in a B+-tree on the disk | 400 MB more in each snapshot, five pages in each proof, and a read of the disk for a question that anybody may ask |
| Stir every leaf on a schedule, as cover | A third of a million leaves a second, for a cover of 30 s |
| One hash over 32 cards, all of which the proof shows | Built first. The proof grew by 1.1 KB, or by 16 KB among treasuries, and a test that looks for a guardian's key in a card's proof found it next door |
| **A Merkle root for each 32 cards** | Chosen. The cards stay where they are, and the lowest five levels are worked out for each proof. It has 312,500 records, in the memory that may be on the disk |

- **The state keeps the roots, and not the rules.** It already knows how many first bytes of an account a write has left the same. A hook in each rule that changes keys, a co-op or a freeze would be forgotten by the next such rule. The naive twin builds all groups afresh after each block.
- **The table grows by 2,048 accounts a block,** so neither a founding nor the upgrade pauses. Ten million take 4,900 blocks, and until then an account's card has only the old proof.
- **The store gets the table with its first record,** and a snapshot's manifest leaves it out while it is empty. Otherwise the old release would have refused the folder, and its peers the manifest, before any vote.

**Old libraries cannot be given a harmless proof.** They check a card against the same root and place as the account's read, whose format must stay. And they read the payee's card before a pay run, a link or a sealed reference.

| For them | Verdict |
|---|---|
| Refuse at once | Payrolls stop on the day of the vote |
| A ration for each reader | 300 nodes give 300 rations |
| An operator's setting | One node in 300 that sets it keeps the leak open for all, for ever |
| **Members only, for 180 days after the upgrade** | Chosen. It closes by itself, and is never open in a network that was founded in version 4 |

A new client asks the new question once it knows of version 4. Before that it asks the old one, which the old release's nodes need, and takes a refusal as the sign to ask the new. The node judges by the state of the answer, since one that lags passes on its peer's.

**What stays.** An account's own read has its neighbour's leaf in its path, and a guardian's read has the account's. Both follow from the format of an account's read.

**Cost.** Real, on four cores of a shared machine: `LedgerBenchmark run FOLDER 4030 12 0` with 300,000 members, whose cards were being listed for most of each run, old and new in turn.

| | Before | After |
|---|---|---|
| The median block, ms | 28.9, 31.0, 31.1, 32.7, 31.1 | 29.8, 29.6, 30.5, 29.8, 30.4 |
| The mean action, µs | 7.9, 8.2, 8.1, 8.4, 8.3 | 8.4, 25.8, 8.0, 7.8, 7.9 |

The 25.8 is a stall of 6.5 s. The old run just before it had one of 0.4 s, so it was probably the shared disk, but that was not shown. Checking a signature's key runs no new code.

**On four real nodes.** A private network of version 3 took a new client's sealed payment. One node ran the new release and then the old again. After the upgrade, the old command and the new both paid with a sealed reference.

## The secret

A record with a secret needs a table, 33 bytes in every read, and a first value. But the state has secrets already: each account's salt. The hash of the first sixteen and of sixteen operators' is known to no member, and needs no storage.
Operators have all signed since version 1, to vote for the upgrade. It is mixed into each new salt of a space. In a network that began in version 1, the pass that lists the cards also stirs it into each account's salt.

It is drawn as each block begins. Drawing it at its first use gave the naive twin another root, since that stirs the salts after the block, and the ledger within it.

## Tests

Three expected failures now pass. Two had to be ported: `aCardDoesNotShowThatItsAccountWasPaid` asks the new question, and compares the paths too. `aCopyOfVersion1sStateGivesNoSaltAway` now upgrades both copies, since version 2's rules are frozen.
