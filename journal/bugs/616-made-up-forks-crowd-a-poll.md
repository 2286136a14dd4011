# 616. One liar of four stalled the network with forks that do not exist

**How it was found.** By reading [620](../decisions/620-one-allowance-against-hoards.md)'s argument against the constants. It needs every honest tip that is polled to be answered. A poll lists the tips, and then up to 16 forks that nobody claims.
The peer kept only the last 3 × seats of a question. Among four that is 12 and among five 15, so no tip was left.

**The attack.** While a node is paused, the liar forks for each of the others. It also keeps 200 events of rounds to come in their buffers, which name 100 forks that it has made up.
The asker remembered only its last 64 names, so 16 were due in every poll. `CrowdedPollsTest` sets the depth to 200, which spares its liar from moving on to new slots.

| Simulated. The pause ends at 13 s, and the liar stops at 60 | The longest wait before | After |
|---|---|---|
| 4 seats, three seeds | 56, 57, 57 s | 8.4 s each |
| 5 seats, seed 1 | 10.4 s | the same |
| 5 seats, seed 2 | no round until the run was stopped, at 50 s | 7.1 s |

**The fix.** The question and both windows are sized from one number, which is at least 64 seats. From 64 up nothing changes.
To answer a question before cutting it was not built: the asker would still have forgotten it within 200 ms.

The tips in one poll are now limited to the number of seats too. More than 2.75 times as many would have pushed out the first, at any size. That was found by arithmetic, and not run.
