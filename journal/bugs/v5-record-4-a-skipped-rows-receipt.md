# The receipt of a skipped row was lost to its payer

**Found by** a model that checked the record of real networks. Private nodes refused the row's position to its payer, and forgot the row itself once their disks had been replaced.

**Cause.** A position was shown to those whose statements have it, and a skipped row has no line.

**Fix.** A row's position is shown to both of its parties, as the row itself always was.

**Test.** `PrivateDoorTest.bothPartiesOfASkippedRowGetItsReceiptByItsPosition`.
