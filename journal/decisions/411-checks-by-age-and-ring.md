# 411. Which signature is checked next

**The problem.** Beyond its capacity the network lost capacity. Threads took checks strictly by the ring, so every waiting round was a few vouchers short. Each applier then checked the
oldest round by itself, all the same events, at full priority. In the simulator (40 nodes) the lag rose to 5 s with nothing coming in, and then fell to 0 within a second.

| The queue's order | |
|---|---|
| by the ring | as above |
| by age | Not built. A vouch takes about a round to arrive, so everybody would check all of the oldest round. |
| **by age plus the ring, spread over 5 s** (`2464edb7`) | The longest wait in [410](410-one-queue-out-of-three-hundred.md)'s run was 9.8 s. Over 2 s it was 11.3; in another pair, 2 s gave 11.1 and 1 s 11.8. |

An applier that must wait now helps with the head of that queue, and not with its own round.

**On real nodes** three more changes followed, each from a profile or from counters. They were run once each on four virtual machines whose speeds vary more than the effects, so **none is shown to help**.

- The applier takes over a check that a humble thread has begun, where it had got to. Before, it waited for a thread that gets a tenth of a core.
- Humble threads yield between signatures. The applier was runnable all the time and ran for 40% of it. A backlog drained at about 52,000 a second with the yield and 47,000 without.
- A node steps in for a late voucher when its ledger is two rounds from the event, and no longer when it is ordered. Lag then gives vouchers time, instead of making everybody check.

**What is checked.** Checks that are queued, for each action and node, at 300 simulated nodes: 52% at 80,000 a second, of which some are called off. With a third down (before the last two changes) it was 47% of all nodes, which is 70% of those
that are left: no better than before. The least possible are 34% and 50%. Four real nodes under overload still check over twice what they must.

Not built: waiting a fixed time for a missing voucher. Among 300 nodes most rounds have one such event, so every block would wait.
