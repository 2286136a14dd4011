# Percentages were rescaled, and units were told apart without their capitals

**Found** at 76a84ced6 by a model that tested outside formats. With `--share 100`, rows of 25% and 55% were paid 31.25 and 68.75. A model that read the code had noted that `5m` and `2M` count as one unit (n-100).

**Cause.** Only the weights' ratios were used, so the check that percentages carry was thrown away. Labels were compared in small letters.

**Fix,** in both readers (`Weights`). If the heading or the cells say percent, they add up to 100, or the sheet is refused with their sum. Bare numbers under such a heading may also add up to 1. A label's capitals count, but in words of four letters or more.

| Allowance for rounding | Why, or why not |
|---|---|
| None | Three times 33.33% is sound |
| Half of the last digit for each row | 49 rows of 2% would pass, with one member missing |
| That, but at most 0.1% | Chosen. Three times 33% is refused, and can be written under `weight` |

Comparing labels exactly would have refused "1 share" beside "3 Shares".

**Tests.** The shared cases from "percentages that fall short" to "weights whose prefixes differ by a capital". They were not sent to real nodes.
