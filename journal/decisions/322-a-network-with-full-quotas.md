# 322. A network with every memory budget spent

**The problem.** The budgets are meant to fit the heap, and a price list is only a guess until a node holds what it allows.

**The state.** Reaching it by actions would take millions of them for each run, so `--full-quotas` founds it (`FullQuotas`). What costs most for its price?
An account with eight far-flung ranges no longer fits its cell, and takes some 400 bytes for a price of 320; a space, a role and a page each take less than theirs. So the budgets go
on accounts, 3.6 million in all, and every account has such ranges. For the processor, the treasuries and the 1,000 busiest senders and recipients have 960 roles each.
Pages would make a somewhat larger snapshot, and were not tried.

**Measured,** on a shared machine at a load of 40 to 120 on 32 cores.

| | Usual | Full |
|---|---|---|
| The ledger's live heap | 439 MB | 1,442 MB |
| Applying and certifying the peak's actions, µs each of the thread's processor time | 5.9 | 10.1 |

Those are from a throwaway program: one ledger on disk with the shipped heap, 300 blocks of 8,000 actions drawn from `peak.json`, no signatures. So at 40,000 a second the applier
is 40% busy instead of 24%. In a flight recording, decoding the long lists of roles was a fifth of its work.

`bench FILE --nodes 4 --wan --state-gb 0.2 --full-quotas --node-heap-mb 4096`, where FILE is `disks.json` with one phase of 150 s at 4,000 a second and one node wiped at 20 s:
the wiped node fetched 533 MB and served after 39 s. Every promise was kept, and nothing given up. No collection left more than 2.3 GB.

**A wrong figure first.** In the first such run the node fetched 45 MB. It had taken the ballast from its copy of the founding state, as no real node could. With `--full-quotas` a wiped node now loses that copy.

**Not shown here: 40,000 a second on a whole node.** Two runs of `peak.json --nodes 300 --real-nodes 1 --node-cores 4 --wan --full-quotas` collapsed, already at 8,000 a second, at a load of 90. In the one that was profiled the node
had half a core, so they say nothing about the rate. That one does show how little room a collapse leaves: with everything queued, collections left up to 3.9 GB of the 4, though the node lived.
