# 224. Two alarms that were not the node's

**1,943 of 21.4 million simulated actions ended without a receipt.** The first 2,000 of those seeds were run again
(`./commons sim --seeds 2000 --first-seed 1000000`, with a line printed for each case): 36 of 415,834, the same share. All 36 were
alike. The action had been applied; the node that answered had passed its block by snapshot, and would have said "outcome unknown, ask
another"; and at the end another honest node still gave the receipt. The simulated client simply does not ask on.

Both real clients do, and now each has a test of that. The simulated one was left, because where every node has skipped a
rival the true answer takes ten minutes ([112](112-what-a-node-may-say-after-coming-back.md)), and the run would be called stuck.
A sweep's summary now has `given_up_because`.

**A pay run through a suspended node crawls** only in the load generator. Its workload says that each transfer goes to the treasury's
home first, that a refusal does not shorten the wait, and that the window shrinks at each. The node refuses at once, and `LedgerClient`
turns to the next node and stays there (`OperatorsTest`). Nothing was changed.
