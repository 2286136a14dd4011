# clients3-6: The command gave a cell another column's format

**Found by** a tester who attacked the fix of [outside-1](bug-outside-1-a-formatted-invoice-number.md), on real nodes. In a template that a script had filled, `INV-0042` was sent as `000042`, and a paid invoice was paid again.

**Cause.** A table's or a condition's format may have the same id as a cell's. fastexcel keeps both in one map, where the later wins.

**Fix.** The command reads the cells' own list of formats. The page's library was right.
The same tester saw that the heading `First names` was not read, which made namesakes of a family. Both readers now know the plurals.

**Tests.** The shared cases "a table's format with the same id" and "first names".
