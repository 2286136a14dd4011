# A definite answer

**Problem.** An action lived for ten minutes, or five in TypeScript. A node's refusal proves nothing, so a till that had no receipt could not hand the goods
back before then. The rules had all that is needed: an expiry, and a read that shows the number free after it. So no rule and no node has changed.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What the expiry counts from | The newest verified block, plus the time that has elapsed since it was first seen | The device's clock. An hour ahead, the proof takes an hour; an hour behind, nothing is ever paid |
| Block time or running time | Block time, which leaps over a stall, so the first blocks after it prove the expiry | Running time would keep the action alive for the whole stall |
| A node shows an old block | The action expires at once, which is proved, and shows a newer time. It is signed again while time is left | Asking several nodes first costs every payment a round trip to the slowest |
| A rescue has ended its history | *Expired*, and it is not signed again | It may name what is now somebody else's |
| Who says that it has expired | One `BlockWatch` for each client asks the nodes in turn for the time. Then one read for each action | The node that took it looks after 1, 2, 4, 8 and 16 s, and may lie. A poll for each action would be a storm in a stall |
| A stall, or no node in reach | Nothing is signed unless a new block was seen in the last 2 s, so the answer is *unsent* | Signing anyway leaves every payment of an outage unknown |
| How long it lives | A quarter less than the deadline, or 2 s | The whole deadline. An idle network's block time lags by up to 3 s |
| A second action that takes the number | | It helps no account that is frozen or over its quota, and needs the same blocks |

**What made an action new.** The long expiry holds the device's clock and a mark of 14 bits. A short one has room for 9 bits and no clock. A node that showed the
same old block twice could then have an equal payment signed to the byte, and hand over the old receipt. So a `Member` skips up to 2^20 numbers before its
first deadline, which costs the account one range. The Java outbox needs none, since its folder gives no number twice.

**A wrong guess.** The proof of expiry was not shown to the clock, as reads and receipts are. After one old block, `DeadlineTest` saw 270 actions signed, all
expired already. It now sees two.

**A clock that is ahead** made every read search 3 s for a current answer if a node was silent, and a payment takes several reads. After a search has
failed, `readNewest` makes no other for 30 s.

## Figures

Real: `DeadlineBenchmark`, seven private nodes and the clients on four cores that other work shared, one run. 350 payments a second for 20 s in each
phase, with a deadline of 8 s. One till in twenty is frozen, so the tail is the time of a proof. The balances agreed with every answer.

| | p50, ms | The worst co-op's p99.9 | Other tills' answers |
|---|---|---|---|
| Cold and overloaded | 4,489 | 9,372 | 5,933 applied, 710 expired |
| Idle, frozen tills only | 6,750 | 9,044 | |
| Healthy | 1,130 | 8,061 | all applied |
| Two of seven paused | 250 | 9,765 | all applied |
| Those back, then two killed | 365 | 9,372 | all applied |
| A third node paused for 12 s, so a stall | 5,308 | 13,763 | 3,694 applied, 1,365 expired, 1,597 unsent |

In a stall, what was sent in its first 2 s has no answer until it ends. No design can do better for the first of those.
