# A quota that began late

`SlowHostTest` failed on a crowded machine: a process that was held to 0.05 cores used 300 ms in 2.2 s, where 6 s are due.

`ProcessorQuota` took its first reading on its own thread, after that had linked the native call which raises its priority. Until then
the process ran freely, and was not charged. Now the reading is taken in the constructor, and the process is stopped until the thread
is ready. Charging alone would not do, since the process could use all that it needs before the first stop. The test is unchanged.

Real, on a shared machine at a load of 200 on 32 cores: the test's steps in a fresh JVM, with the spinner at niceness -5, six times each.

| | Time to use 300 ms | Under the test's 3 s |
|---|---|---|
| Before | 1.1 to 3.4 s | 5 of 6 |
| After | 4.8 to 5.7 s | 0 of 6 |

Running the test with `-Xint` alone did not show it (3 of 3 passed). Only `bench`'s fault `throttle` was affected, and only at its start.
