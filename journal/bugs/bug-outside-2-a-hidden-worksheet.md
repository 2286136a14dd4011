# outside-2: A hidden worksheet was paid in place of the visible one

**Found by** a tester of outside formats, on real nodes. January's worksheet had the heading `Amount due`, and December's was hidden. The run paid December's 300, and exited with 0.

**Cause.** Both readers took the only worksheet that had the columns, and asked nothing about what its author could see.

**Fix.** Hidden worksheets are not read. The same mistake stood in four more places, each of which is now refused with its cause:

- December is visible, but January was open when the file was saved, and names some of the columns. A cover or a list of members beside the run still passes.
- A row is hidden (k-38). A filter may be a choice of whom to pay, or a way to look, so neither reading is safe.
- A column that is read is hidden. Accounts may be, since people hide them behind names.
- A cell is merged with the one above. Its reference or balance was dropped.

fastexcel gives neither columns nor merges, so `XlsxLayout` makes one more pass over the worksheet that is read. POI has both, but only in its model of a whole workbook, which is not made for a run of a million rows.

**Tests.** The shared cases from "only a hidden worksheet has the columns" to "a reference merged over two rows". The tester's script passes.

The rest of k-38 has [its own entry](bug-k-38-accounts-that-became-dates.md).
