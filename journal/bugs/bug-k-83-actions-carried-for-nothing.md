# k-83: A member had each node carry 5 MiB an hour for nothing

Mended in part. **Found by** [an hour of attacks](../decisions/390-an-hour-of-attacks.md). It is what [door-9](door-9-free-actions.md) left.

**Cause.** An account's debt at a node faded by 4 MiB an hour, so that a treasury would get over an outage. Beyond that, each key was excused 1 KiB in five seconds.

**Fix** (`Debts`). Time forgives 4 MiB a day. Each action that takes a position forgives its own length, so an honest account doubles its room with each round trip. A key whose excused action came to nothing waits a minute for the next. The owner's key is not touched by a thief's.

**Tests.** `DebtsTest`. Its first two cases were seen to fail. After its first burst, an account with one key wastes under 256 KiB in an hour. A member sent a real node posts that expire on their way. In 40 s after the first refusal it took 40,500 bytes more before the fix, and none after. Both had taken 6 MB by then, counted by late answers on a busy machine.

**Cost.** An account that has lost a full 4 MiB at one node may wait six minutes there for its next long action, where it waited 14 s. Other nodes take it.

**Rejected without building.** Refusing actions that are about to expire, or rivals of one that waits, refuses honest ones too. Rivals that go to two nodes would pass anyway.

**Open.** The first 4 MiB at each node, again after its restart, and for each of a steward's accounts. No quota counts them and `status` names nobody, since the ledger cannot tell such an action from one that a liar held back. `AbuseTest.aPostThatExpiresOnItsWayCountsAgainstAQuota` is expected to fail.
