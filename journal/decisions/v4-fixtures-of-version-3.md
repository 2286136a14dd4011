# What version 3 stored, and how encodings are pinned

**Problem.** Version 4 rewrites the rules of money, votes and history, and nothing held it to what real disks of version 3 contain. The round-trip test passes when an encoder and its decoder change together.

## Folders

`capture-3` shares its steps with `capture-2`, and `Version3NetworksTest` shares `StoredNetworks` with version 2's test. Seven moments pack into 2.2 MB. Two things are new.

- The network lives through three months, since arrears cannot be made in one.
- The outbox is kept twice with the same 20 actions: once when none was ordered, and once when all were done without its knowing. Only the second can show a payment that is made again after an upgrade, because the first's actions have simply expired.

24 recorded lives of 800 blocks each (1.5 MB) hold the frozen rules to version 3's own hashes. They use a network that is not named Demo, so they have stalls.

**A bug that it showed.** In one of seven moments the local upgrade failed with "The action has expired". The nodes had started with their clocks six days ahead, and the first vote's expiry was worked out from the last block before that.
`commons up --days-ahead` on an old folder could meet the same. An expiry is proved, so `LocalUpgrade` now signs again. It is a race with the first block, so the passing rerun proves little.

## Pins

| Option | Outcome |
|---|---|
| One hash of the encodings of seeded random values | Rejected on paper. A new operation or verdict changes the draws of every type that contains one, so the pins would be rewritten all the time and guard nothing |
| Stored bytes that must encode to the same bytes again | Misses two fields of one type that swap their places in both directions |
| Stored bytes, and a hash of the names and values that they decode to | **Chosen.** 351 types in 186 kB |

Absent and zero fields stay out of the hash, so a type may gain an optional field. A type without a pin passes, since an unreleased version may change. `PinnedEncoding` adds the new ones at a release.
