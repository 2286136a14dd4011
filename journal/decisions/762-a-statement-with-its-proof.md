# A saved statement and its proof

An auditor could not check a CSV or OFX file. The options were reasoned, and only the chosen one built.

| Option | |
|---|---|
| The proof inside the file | One file to hand over. But 300 seats' keys are more than a spreadsheet's cell holds, version 1's programs expect the last row to be the opening balance, and whoever forwards May's statement would also forward June's payments, unseen |
| A receipt for each line | Shows no more than the statement, but does not show that it is complete |
| **A second file: the account's proof and the pages** | Chosen. `verify` makes the statement from it again with the same code, and compares line by line. So there is no parser for statements, and every cell is covered |

The proof names the time zone, since the files have the device's. Its oldest page is cut to one line before the period; a whole page could have shown a megabyte of earlier payments.
The lines after the period cannot be left out, since the chain is read backward from a later record.

It takes 53 bytes a line with references of 34 bytes. The times are in [763](763-a-register-of-names.md).
