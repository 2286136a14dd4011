# A collection threw after the year 9999

`HostileActionsTest`, seed 44 after two rescues, lets the clock jump by millions of years. A collection then asked for the running month, and a debt can name only
months up to December 9999. The rule threw, which would have stopped every node. It takes over a third of the clocks to get there.

`Months.at` now stops at December 9999, so every rule sees a month that a debt can name. A check in the one rule would have left the others that build a month from the clock.
The seed was seen to fail before, and passes. The test met such a clock in one block of 12,000, so `norAtAnyClock` now begins 40 days before the end of
9999, just after it, at 2^55 ms and at 2^62 ms.
