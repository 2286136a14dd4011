# rules-1: every node halted after a co-op's last account had left

Found by a tester of the ledger's rules, on five real nodes.

**How it showed.** A co-op with a credit ceiling lost its seat, and its last account was closed. The next action that read its record, a proposal to issue credits, halted every node with "the input ends too soon".
So did each restart, since the action was in the event logs.

**Cause.** `Coop` ends in two optional fields without flags: its tree's root, and its backing. The encoder assumed that a co-op with a ceiling has a tree. The tree lists its accounts, so it goes with the last one, and
the decoder then read the ceiling as a root. The TypeScript library had the same decoder. The checker in `lab/outside` reads no co-op.

**Fix.** A root holds a hash, and a backing has at most 18 bytes, so both decoders now go by the length. No byte changes. Keeping an empty root would have needed a new version, and would not have helped a network that
had already stopped. That one now goes on under the new release, in version 2, with the action that halted it.

**Tests.** `LastAccountTest` and `web/test/coop.test.ts`. `Version2NetworksTest` starts the folders of a network that the old release had halted so.

**The kind.** No other encoding was found to have this fault, by three means:

- `RoundTripsTest` finds every encoder and decoder by reflection, over 300 kinds, and gives each random values. Eighteen records have fields that depend on each other, such as a hash and its subject. Those go through the
  encoder once before they count, so for them it shows less.
- `ReadBack` decodes each record and tree entry as it is written, in all tests and in the simulator. A node does not. It could only halt a block earlier, for the price of a second decoding.
- `LongLivesTest` drives every kind of action through years. On the old release, 13 of its first 24 lives halted on this bug within 800 blocks, and none on anything else. It also checks that each co-op's memory is
  exactly what its accounts would take along in a move, since a negative count throws in `Usage.encode`. That held in every life.

The older random tests never removed a seat and emptied its co-op. They drew each action alone, and this takes five that belong together.

**Cost.** None in a node.
