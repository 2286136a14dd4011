# k-26: After clocks ran ahead, block time stays there

**Found by** reading journal 531. If a third or more of the clocks are far ahead for a few seconds, block time follows them, and then stands still. Payments carry false dates, and quotas do not refill.

**Open.** These were weighed, and none was built:

| Option | Against it |
|---|---|
| Let block time fall | What lapsed or was forgotten by the false time would be valid again, and the dates in a statement would be out of order |
| Limit the step from one block to the next | After a real outage the time would be stale, and ballots and actions that are too late would count |
| A node distrusts a step of its own clock | A machine that wakes, or whose slow clock is set right, sees the same step. After a restart it sees none |

A jump of the clocks and an outage of that length give the same events, so no rule of the ledger can tell them apart. A repair would need the operators' word, and then has the faults of the first option.

**Test.** `BeyondTheFaultModelTest.paymentsAreDatedRightOnceTheClocksAre`, which is expected to fail.
