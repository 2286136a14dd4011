# Leads about the command, registers and webhooks

**Found by** testers of the clients, by reading or once by hand. Each test was seen to fail without its fix.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A run with a skipped row could not be finished or reported once the nodes had forgotten its rows' ids, which takes a quarter of an hour at the peak | Both libraries asked for each row's receipt, to learn which were left out | They find the batches on the payer's statement, and read their outcomes. That costs the lines back to the earliest such batch | `LateRepeatTest`, in Java only |
| `link pay` of a link without an amount sent its reference plain, and did not say so | Only `pay` asked for sealing | It seals too, unless given `--public` | `SlipsTest.aLinkWithoutAnAmountIsPaidWithASealedReference` |
| After a rescue had lost her account, a member's key could not join by a new link | Only `enrol` first asked whether the key's account still stood | Both do, through one method | `FolderAfterARescueTest.aKeyWhoseEnrolmentIsLostJoinsByANewLink` |
| A register's last row "Total owed" became a member if its sum was wrong, and so did a right sum above an average | Only a right sum at the very end raised a doubt | Both readers also refuse a last balance whose row has the word "total", and a sum that at most two balances follow. A first form also refused a member called Sum | The shared cases "an outdated total with other words" and "a sum above an average" |
| `Ann Lee` with the surname `LEE` became `Ann Lee LEE` | Names were compared letter for letter | Case and commas are ignored | The shared case "in another spelling" |
| Of two webhooks that differed only in their passwords, one heard nothing | A queue's name leaves the password out, so that it can change | The mirror refuses the pair, and says how to tell them apart | `MirrorNoticesTest.twoUsersAtOneAddressBothHear` |
