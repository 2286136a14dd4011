# A rule that throws refuses its action, and halts nothing

**The problem.** Any exception in a rule was a halt of every node, which each start repeated. [Two actions of an officer](../bugs/v5-rules-1-two-spellings-halted-every-node.md)
did it, and version 2 had such a halt too. Reading the rules again finds only the next one.

## Undoing it

| Option | Why not, or why |
|---|---|
| A journal of each action's writes | The hot path pays for it always. An owner's B+-tree has a shape that depends on its history, so undoing by inverse writes would put the order of a rule's writes into the state root. Not built |
| Undo only if nothing was written yet | Rules check first and change last, but a due motion is written before nearly every check. Not built |
| Undo the whole open block, and run it again without that rule | Uses what undoes a block that was prepared on a wrong guess, and costs nothing until a rule throws. **Chosen** |

Running again once for each throw would let whoever knows such a bug multiply a block's time by thousands. So a pass goes on after a throw, on whatever it has
left behind, only to find the other throws. That pass is never kept.

**What failed.** The first design allowed three passes, and then ended the block before the next throw. Its test has one member send 300 changes of key whose rule throws
after it has replaced the key. The first throw hid the other 299, whose key was then gone. Each pass found one more, and the block ended
before a bystander's payment. Now a throw leaves its signer's later actions of that kind for another block. If a later pass throws all the same, everybody's later actions of
that kind wait. That test takes two passes, and no block takes more than two for each kind of action, and two more.

An action may throw only because of what an earlier throw has left in that pass. It is then refused too, and changes nothing. Every node does the same.

## What becomes a verdict

Only the exceptions that a mistake in computing throws, by a list in `RuleFailures`. A disk's error, damage, a closed store, a failed assertion, a stack overflow and a lack of
memory still stop that one node. One read let damage look like a mistake: a page of posts that does not decode threw `MalformedException`, and now throws `StoreException`.
No text of an exception enters a block.

The action uses up its number and its quota of failures. The first throw of a block is logged, `commons_rule_failures_total` counts them, and `CommonsRuleFailed` pages.

**A replay takes the block's word** for which actions failed, and does not run their rules. So old blocks still replay once the rule is mended. The price is that an audit
does not prove that the rule threw. A supermajority could refuse an action so, but it can leave one out anyway. Mending the rule is still a named mend, since nodes of
two releases must agree on new blocks.

## The verdict's bytes

Libraries of version 4 call an unknown verdict malformed, so one new code would stop their mirrors and archives at that block. *Rule failed* is written as *over budget*
with a `created` of 0, which that verdict never has. They read a refusal, and hash the same bytes. *Unfit change* says "made already", and *cannot tell* invites a repeat
with "searched", so neither would do.

## What still halts

A throw outside any one action: in rationing a round, in writing down [past motions](../bugs/v5-rules-2-an-outage-moved-a-past-recovery.md) after a stall, in encoding the records of a wave,
or in closing the block. The rescue is the way out of those.

The tests are `ThrowingRulesTest`. Its planted throw is a founded record that names a ward which does not exist, and under version 4 it halts the ledger.
