# operate2-2 and clients2-8: after a rescue, `commons pay dana` paid a stranger

Found twice, by testers of the operators' tools and of the clients, on real nodes.

**How it showed.** A rescue gave up Dana's enrolment, and Erin got her number. The steward's folder went on calling that number `dana`. Repeating the lost payment, as the manual says, paid Erin, and so did every later
`pay dana`. `enrol dana` was refused, since her key "has an account already".

**Cause.** A key's file holds a bare number, and nothing held it against the ledger again.

**Fix.** When a folder first learns of a restart, it proves of each linked key that it is one of that account's, or opened it. The founding accounts need no proof. Any other key is unlinked, with a warning. A command
reads its arguments before it hears from a node, so one that had named such a key stops before it signs, resends or shows anything. `enrol` asks the network before it refuses a linked key.

Noting the enrolment's block in the key's file would have needed no read. But `key link` works offline, and older files have none, so the proof would have been needed as well.

The first check went by the keys in the account's record. It unlinked a key whose recovery had taken effect by the clock alone (`aKeyThatGuardiansBroughtInStaysLinked`).

**Still open.** A number that was written down elsewhere is not checked: in a sheet, a contact, or a payment link with its name card. See [operate2-1](bug-operate2-1-lost-actions-hit-other-things.md) for why numbers
are still given out again.

**Test.** `FolderAfterARescueTest.aKeyWhoseEnrolmentIsLostStandsForNoStrangerWhoGetsItsNumber`.

**Cost.** Once after each rescue, a read for each key of a later account. A key that neither opened its account nor is still one of its keys must be linked again, to serve as its name.
