# fulldisk-1: Full disks on every node lost all receipts

**Found by** a tester of full disks, on four real nodes. [storage-4](bug-storage-4-a-full-disk-cost-the-ledger.md) struck all four. Each set its ledger aside, and a rescue failed at `plan`. Over 120,000 payments had receipts that no node served.

**Cause.** That of storage-4. The bytes were still in `ledger-damaged`, but nothing could open them, and a second repair would have deleted them.

**Fix.** storage-4's fix prevents it. For a network that has met it already:

- `TornLog` opens such a store. It must not excuse real damage, so it reads the logs twice, strictly and past torn ends. Both readings must end at the same write, no table or sync mark may lie beyond that, and all checksums must hold.
- A node, or a rescue, takes such a ledger back from `ledger-damaged`, unless it has got another state since.
- Setting a ledger aside keeps the earlier ones.

**A fault of the first fix,** found by reading it again. Every start looked into the ledgers that were set aside, and failed if one could not be read. That is just what a bad sector leaves there. Such a ledger is now passed over.

**Tests.** `TornLedgerTest`, of which four cases were seen to fail without `TornLog`, and `oneThatCannotBeRead…` without the second fix. The tester's script passes with and without its trigger: all four nodes went on with their own ledgers, and the proved balance covered all 126,324 receipts.

**A network that had met it.** Under 320b110c the script made three of four real nodes set their ledgers aside. This release took them back. The old one had marked those folders as restored, so a rescue was still needed. It went through, and the proved balance covered all receipts. That was one run.
