# A model of what people owe each other

**The problem.** Version 2 paid months twice and called unpaid ones paid. Every node agreed on those outcomes, so no check of the order saw them.

**The choice.** `DebtModelTest` gives the same random actions to the ledger and to a plain model, and compares every verdict and balance, and each creditor's lists. The model keeps one list of months, one invoice and one refund for each debtor, creditor and name. It was written from `docs/MEMBERS.md` and `docs/PROTOCOL.md`, before its author read the rules or the reports of their bugs.

A seed has 300 steps over up to nine years: transfers, sealed transfers, requests, links, runs, a treasury's payments, collections, forgiveness, refunds, cancelled and confirmed mandates, changes of keys, recoveries, full quotas and crowded blocks. Every third seed begins in version 2, and is upgraded after 100 steps or just before that version's first wrong answer.

```sh
./commons test -pl ledger -am -Dtest=DebtModelTest -Dseeds=10000 -DfirstSeed=1000000 -Dtell=true
```

CI runs 200 seeds. Under version 2's rules, 383 of 400 seeds disagree. Under version 3 it found [three bugs](bug-model-1-to-3-rents-without-room-and-after-an-upgrade.md).

Under version 2's rules, in today's build, it shows rules-3 at seed 3, rules-6 at seed 21, and the first half of rules-4 at seed 9: the refund of an invoice that should be forgotten. Seed 5002794 has [the other half](bug-model-8-an-inherited-refund.md). 5,000 seeds did not show rules-2, since commoner faults end a life first. So some towns leave out a random half of the kinds of deeds. One of 3,000 such lives, seed 2233, forgives a month after a recovery and sees it come back.

Seed 1003398 failed in version 3 for a fault of version 2, which had not counted a row for an ended rent. Its verdict and the balances were right, so the life was upgraded with a wrong debt. The lists are now compared after every block.

Every fourth seed also lives from a state of version 1, with rents that are in arrears, collected or ended, and with paid requests. That state is made up, and today's rules count the vote for the move. It found [model-7](bug-model-7-a-bare-row-reached-an-invoice.md), and a [fault of spelling](bug-spellings-rents-of-version-1.md).

A reader found that the judge excused *unseen name* for every sealed transfer in the month of an upgrade, if its payer had settled any rent. Every other transfer now lists the old marks, as our libraries do, and gets no excuse. The rest get it only for a rent that had ended before the upgrade.

**Wrong guesses.** The model followed the ledger where the manual allows both readings:

- A payer's own collection gets *insufficient funds*, and does not bounce.
- A row without a reference is not stopped by a request that has the run's name.
- One payment goes to accepted claims or to an offered invoice, never to both.
- A new mandate can collect an old month if it covers what is left of it.
- A rent stays with the key that set it up, even once that key is rotated. The next recovery holds it.
- A row's mark has the time of its block.

**What it leaves out.** It takes keys and locks on the ledger's word. While quotas are full it accepts *over budget* for anything, and any way of adding months up that keeps their sum. It has no long names, credit limits, closed accounts, invoices to anybody, treasuries' runs or payments that name what is `left`.

**The second refund of rules-4.** 9,861 more narrow lives of version 2 refunded a forgotten invoice over a hundred times, but never repeated a refund: commoner faults ended them first, and only payments were ever repeated.
So in *forgetful* towns people do any earlier deed again, and a life goes on after a wrong refusal, which changes nothing. We chose both knowing the bug, but neither names a refund. Two of 3,568 such lives repeat one. In seed 199 a refund ends, the customer's own invoice sweeps it away, and the same refund is owed again.
That is version 2's rules in today's build, and not the old release itself.
