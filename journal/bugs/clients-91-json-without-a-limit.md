# clients-91: 64 KB from an operator's public address ended a TypeScript program, and froze the page

Found by a tester. A hole in the fix of clients-15.

**How it showed.** The status at that address unpacked to 66 MB of `[{},{},...]`. `discover()` filled a heap of 1 GB, and the page stood still for 8 s.

**Cause.** JSON had the limit of a batch of reads, 64 MiB, and `fetch` unpacks what it is sent.

**Fix.** JSON and an error's body may have 1 MiB. All of one node's open answers share the 64 MiB, where a pay run could have held 128 of that size.

**Test.** `web/test/slow-liars.test.ts`. The case of JSON failed before, and that of the shared room did not end.

**Rerun.** The tester's script passes on five real nodes, at d2ea0727.

**Cost.** None.
