# storage-16: `commons audit` failed an honest node that had just come back

Found by a review. A post was erased after the node's last checkpoint, and the node fetched its page after that, without the text. The audit checked the posts as of the checkpoint, and called the page wrong.

**Fix.** The audit excuses the texts that the kept blocks after the checkpoint erase.

**Test.** `AuditTest.aNodeThatCameBackJustBeforeAnErasurePasses`, which fails without it. **Rerun.** The review's script exits with 0. **Cost.** None.
