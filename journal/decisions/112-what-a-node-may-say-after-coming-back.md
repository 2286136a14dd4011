# 112. What a node may say after coming back

`lab/outside` found one answer that came too soon, and one that did not come.

**Too soon** (seed 14, ten nodes, at dc25301). A node on an old disk served five reads from before it had gone down. They
were proved and named their position, but P6 says that it catches up first. It counted as current within 32 blocks of the
height that f + 1 peers claimed. And with only f + 1 connected, that is the lowest claim: a stale or lying peer could make it 0.

Now, once after each start, it must reach that height exactly, as claimed by a supermajority. Allowing no lag at all times
would have made every busy node flap, so the slack remains afterwards. The price: a node that starts inside a minority
serves no reads.

**Not at all** (seeds 13 and 25). For ten minutes after a snapshot a node would not say "already used", in case it had
skipped that very action. Once every node had come back by one, the losers of double spends were told "outcome unknown"
by all of them: 3,112 actions were still unsettled two minutes after the last fault.

| Option, of which only the last was built | |
|---|---|
| Say "already used" regardless | True, and less code. But members whose action *was* applied would hear it from honest nodes. |
| Remember each account as it was at the snapshot | It is lost at a restart, which is just when it is needed. |
| **For those ten minutes, index blocks by signer and number too** | A node that holds the rival says so. It decodes each block once more meanwhile; that was not timed. |

If the rival itself lies in a gap on every node, the answer still waits for the ten minutes.
