# outside-9: The command misread escapes and some dates

**Found by** a tester of outside formats, on real nodes. The command sent the reference `No. 7_x000D_`, and so paid the invoice `No. 7` again. A date in an East Asian format was sent as `46395`. The page read both otherwise.

**Cause.** fastexcel does not decode a workbook's escapes, and we knew only the built-in date formats 14 to 22.

**Fix.** `XlsxCell` decodes the escapes, and knows the kind of each built-in format. One that it does not know counts as a format that may show otherwise, so it never passes for a reference ([outside-1](bug-outside-1-a-formatted-invoice-number.md)).

**Tests.** The shared cases "escapes", "an East Asian date as a reference" and "an East Asian date for credits". The tester's script passes.
