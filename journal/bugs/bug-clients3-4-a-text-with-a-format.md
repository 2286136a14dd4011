# clients3-4: A text's format was ignored

**Found by** a tester who attacked the fix of [outside-1](bug-outside-1-a-formatted-invoice-number.md), on real nodes. The text `0042` under `"INV-"@` was sent as `0042`, so a paid invoice was paid again.

**Cause.** We had assumed that formats apply only to numbers. So does fastexcel, which made the first fix fail in Java: `XlsxFormats` now reads them.

**Fix.** Both readers refuse a text whose format adds more than padding. Newer errors of formulas, such as `#SPILL!`, are refused too.

**Tests.** The shared cases "a text with a format", "a text as accountants format it" and "a formula that has spilt".
