# 655: a review of the shards and the state

By a reader who wrote none of it. It found one loss, [656](../bugs/656-one-removal-too-many.md), and no way to two state roots, a false list or a second payment.

## Runs

One of each, on four busy cores, with `event-millis = 150`. The real ones were made before the mend of 656.

| | Result |
|---|---|
| Seven real nodes with `history = 1 MB` and no archive. Five disks were wiped, up to two at a time, and one of those nodes lost power 35 s later. The other two seats were removed, and admitted in the other order with empty disks. Then two nodes lost their shards | All 33 checks held, over 20,277 actions. Every block and page was given again, and the sampled 150 receipts and 30 whole statements. There was only one full page |
| Four real nodes. One member kept 600 requests on their way for 40 s, a fifth of them repeats, and a node was wiped | All 24 checks held. The member had 24,292 settled. Another's median wait went from 0.76 to 0.98 s. That is far below the ration, and the pages were in memory, so a cold disk is still untried |
| The ledger's tests of random and hostile actions, payments and snapshots, with waves of random lengths, and every changed record decoded again and compared | They passed. A replay cuts its waves elsewhere, so a record that its encoding changes would fork the state |

## Found by reading

[750](750-what-the-review-of-the-shards-left.md) has what became of these.

- A seat keeps its shards of a period that never seals, with any text that is erased later. That can follow a vote to release, or an import that fails.
- A read error that passes counts as damage. If the repair then fails too, `Mender` writes zeros over the part. That costs one seat its shards of it until the next repair. Since reproduced and mended: [740](../bugs/740-a-read-error-cost-a-seat-its-shards.md).
- No metric tells imports from new periods, so none says when version 1's archives can go.
- Version 1's lines are derived from the genesis on. After a gap that a vote left, those that no node still has cannot be imported.
- Liars can doubt every period beforehand. One honest seat that is cut off while it repairs then has those periods coded again. That costs only work.

## Memory

By arithmetic, members within their budgets can now fill a node. The service's heap takes 4.3 GB, and the rest of the process about 0.3. All budgets spent on records take 3.3 GB more with 2 million members, and 4.6 with 3 million.
8 GiB are 8.6 GB. It takes nearly all co-ops at 2 million members. At 10 million, with a heap of 3 GB, co-ops with a fifth of the members are enough.
The way out is still that of [650](650-a-tree-for-each-owner.md): to stow a quiet account's access in its tree.

## Tests that became weaker

| Test | Change | Justified |
|---|---|---|
| `ShippedQuotasTest` | All budgets' memory, from 1.43 to 3.5 GB | Only just: it leaves no slack, and tries only 2 million members |
| `AbuseTest` | A steward's records, from 5,000 to 20,000 | Yes: 5 MB, off the heap |
| `QuotasTest`, `RandomAccessTest` | An account may hold half of what is free, where it was a sixteenth | By [652](652-a-share-for-each-account.md). Five members can fill a budget, where it took fourteen |
| `ArchiveRulesTest` | Three tests of how many archives are required are gone | Yes: a seal is now needed in any case, and that is tested |
| `ArchivesTest` | It no longer checks the error for history that nobody gives | The history is now given. The error's wording lost its test there |
| `HostileActionsTest` | A block without a position may change the periods | Yes: it compares the rest |
| `PayRunsTest` | A run without room takes a position, and fails | Yes: only the payer's tree tells whether it is new |
