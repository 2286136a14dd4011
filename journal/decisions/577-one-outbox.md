# 577. One outbox in the Java library

**The problem.** The care of repeats lived in three classes of the command, mixed with its sentences, so a program had none of it. A request could be paid again from
a second folder. A list that had grown, or Safari's second code for one key, opened a second account. After a rescue that gave blocks up, a folder could neither
read nor pay, and then called a lost payment done.

**The choice.** `client.outbox.Outbox` has the mechanism, and gives typed reasons that the command puts into words. Its files are those of version 1.

| Question | Options | Why |
|---|---|---|
| Does the folder still remember requests, now that the ledger pays each once? | No; yes | Yes. Version 1 paid requests by plain transfers, which the ledger's rule does not know. To the folder, a request equals its transfer |
| Is a typed `--reference` a name for the ledger? | Yes; no | No, as on the page. An account remembers 32 to 256 requests, so a till's references would push real ones out, and those would then be too old to pay |
| Can an enrolment's plan go, now that a key opens one account? | Send every row and let the ledger refuse; keep it | Keep it. Each refusal counts against the steward's allowance for failures. Rows that the folder's other runs have enrolled are not sent at all |
| A run under another spelling, or with references that version 1 ignored | Refuse; go on as it was begun | Go on. The refusal advised a new name, which would have paid everybody again |
| A payment that a rescue gave up | Forget it; send it unasked; make it pending again | Pending again. Its bytes are public and may still be applied, so forgetting it could pay twice. Sending it unasked would surprise a member who has since paid in cash |

**Of the same kind: a stale record taken for the present.** A local network's `pid` file kept the id of a dead process, and the tour kills by it. It is now emptied when
its node ends, and taken over by a node that is started by hand. Only `kill -9` of such a node, or of `commons up` itself, still leaves an id behind.
