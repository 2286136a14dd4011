# A unit with decimals, and amounts as people write them

`1801.50` was refused. Counting in cents worked, but statements and OFX then showed a hundredfold. The options were reasoned, and only the chosen ones built.

| Question | Chosen | Against the others |
|---|---|---|
| Where the unit is | In the genesis, behind a spare bit of the flag that it had. A network without one keeps its bytes and its id | In the state, a receipt could not be read offline. In a wallet's own file, an old or hand-written one would make 25 into 0.25 |
| What an amount is | Still an integer, of the smallest part. No rule and no action changed | Decimals on the wire give one amount several encodings |
| JSON | Integers, with the unit in `/v1/genesis` | A decimal number is a double to most readers. Strings would break version 1's programs |
| Binary fractions in a workbook | 15 digits and at most 8 decimals, and then it must fit exactly | 15 digits alone refuse 1801.5 - 1800.4, which is 1.09999999999991. Rounding to the unit would pay 12.35 for 12.345 |
| `12,000` | By the column: a cell that has only one reading shows the mark. Failing that, a trailing zero beside a bare `500` shows thousands. Otherwise it is named, and an option settles it | [575](575-one-reader-for-sheets.md) refused all. The file's separator is still no evidence. Nor is "three decimals cannot be cents": an unrounded wage of 12.345 would pay a thousandfold |
| Windows-1252 | The cell is named, and the user names the code page, by an option or a choice that the page then shows | A fallback reads a Czech ř as ø, and nobody is told |

A command that reads an amount now needs the genesis. A wallet has it after its first answer; before that even `link request` asks a node.

## Checks

Three samples (a register, a pay run with cents and one without) were saved again in 170 ways, and 117 gave the clean result. Of the rest, 5 were changed on purpose or printed as typed, and 48 were refused with a message.
The only ordinary form among those is `1.80150E+03`, which may have lost digits. None was misread. Java and TypeScript agreed on every file.

Node 20.19's `TextDecoder` takes `windows-1252` for Latin-1 unless it is told to stream, which loses the euro sign. The cases that both languages share found that.
