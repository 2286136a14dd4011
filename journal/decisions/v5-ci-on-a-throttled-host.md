# CI on a host that withholds processor time

**The problem.** For two hours the host of the machine of 32 cores took 40 to 65% of the processor whenever all cores were wanted (`st` in `vmstat`). The queue counts cores, so it started twice the real nodes that the machine could
carry. Their limits, such as the 600 s of the manual's commands, then measure the host.

| Option | Verdict |
|---|---|
| Longer limits | No. They would hide a hang on a sound machine too |
| Start jobs by the load | [Rejected before](v4-ci.md), since no two runs would be alike |
| **Count the cores that the host gives** | Chosen. Without stolen time nothing changes |

`Host` wants all cores for half a second, and then reads the stolen share every 20 s. If the host caps the whole machine, the share that is given rises as fewer jobs run. So the queue uses its square, which settles nearer the cap.
If the host slows every core alike, fewer jobs gain nothing, so the queue never counts less than half of the cores. Which of the two this host did was not established.

**A mistake.** With half of the cores, the browser's and the release's jobs filled the budget, and the Java tests' compiler waited behind them for eight minutes. A job of the set-up now starts as soon as it can.
