# n-95 to n-98: work that no quota counts

**Open,** and not attempted in version 5. Each has a test that is expected to fail.

| | What | Test |
|---|---|---|
| n-95 | [Actions that take no position](bug-k-83-actions-carried-for-nothing.md) are carried for nothing | `AbuseTest.aPostThatExpiresOnItsWayCountsAgainstAQuota` |
| n-96 | [Pages are fetched](bug-k-88-pages-fetched-for-junk.md) for rivals in different events | `TouchRationTest.norARivalInAnotherEvent` |
| n-97 | [Large pay runs](bug-k-87-long-json-and-key-updates.md) make nodes drop receipts sooner | `ManyRowsTest.alsoIfTheyAreFullBatches` |
| n-98 | [Operators' votes](../decisions/v4-trying-lists-proxies-and-new-keys.md) can take 25 s of execution | `HostileOperatorsTest.norCanTheyAllBeCastInOneBlock` |

Now that touches are [counted cheaply](v5-liars-1-touches-built-before-the-ration.md), two ways are open. A node could count an action's touches as it admits it, and hold back an account's actions beyond what the ration
will let in, so that they are not carried eight times. And a vote could count touches by the open proposals. The ration shares by node, co-op and account, so unlike the plain limit that was rejected, a flood would not crowd honest votes out.
