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

**Later, 22 of 4.1 million ended with "already used".** They were run again at `8a74daf`, with a line printed for each: 18 in seed 4006464, and 4 in 4018222. Both seeds
keep the least history, and take a checkpoint every block or two, so a receipt lasts 64 or 128 blocks. Each action had been applied, in a block older than that,
and at least three other nodes still had its receipt. A real client asks on until more than two thirds of its nodes agree, and even then does not say "not applied".
With the standard checkpoints the least history is three and a half minutes of the peak ([RECOVERY.md](../../docs/ARCHITECTURE.md#catching-up)). Nothing was changed.
