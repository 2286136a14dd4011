# clients6-1: A column called Credits was paid in place of the balance

**Found by** a tester of the clients, on real nodes. Under `Name,Debits,Credits,Closing balance` a steward paid 500 and 200 for balances of 30 and -80. Under `Account,Invoiced,Credits,Amount` a run paid 20 for 480.

**Cause.** `credits` is our unit and a bookkeeper's word. A column's own name hid its other headings, and doubtful headings counted only while no column was found.

**Fix,** in both readers, for the column of amounts. These are refused, and the message names the columns:

- `Credits` beside a heading with "amount" or "balance" in it, or beside `Debits`.
- In a register or a founding's list, a column that is read under another heading than its own, beside a doubtful one, as `Opening balance` is beside `Closing balance`.
- A column `Dr/Cr`, whose signs were ignored. `Brought forward` is doubtful too now.

**Cost.** A sheet with both `credits` and `amount` was read before, and now needs one renamed. The shared case that held that is now a refusal.

**Tests.** The shared cases from "credits beside an amount" to "a balance beside its turnover".

**Not mended,** of the same tester's smaller notes. `Ali` with the surname `Ben Ali` loses the first name: a repeat knows people by name, so another spelling would stop registers that are under way. A section's title or a footer becomes a member without a balance.
Balances headed only `EUR` are not read. A workbook's number is read by its value even if its format adds another currency or a sign.
Footers and formats were [mended later](v4-rows-and-columns-of-a-register.md).
