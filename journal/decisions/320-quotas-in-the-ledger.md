# 320. Quotas: one memory budget, and allowances by kind of action

**The problem.** Nothing bounded what a member could make every node keep. `AbuseTest`, on b8db2d5: every one of 43,000 enrolments and new spaces, 33 MB
of one member's posts and 200,000 failed payments took a position. A lying node can order anything, so the bound must be in the ledger.

**What honest accounts do.** At twice the rate of `outage.json`, the largest treasury signs 490 MB, the hottest sender 60 MB, and in `long-run.json` the busiest
admin 24 MB. The last two may be in the smallest co-op. No honest account posts more than a megabyte or two. Nothing marks a treasury.

**The options.** Only the last was built; the others fail on those figures.

| | Why not |
|---|---|
| One allowance for each account | To hold a payout it needs over 500 MB, and so lets any member post that much |
| The same, with posts and failures priced many times higher | It takes a factor of about 100. "Bytes" then mean nothing to whoever is refused, and too many posts stop the rent |
| A mark for treasuries | One more power to grant and abuse, and the hottest sender and admin have no such mark |
| So many bytes for each member | A network with a hundredth of the members has the same traffic. Heap and disk are what is shared, so the totals are fixed and divided |
| **Business, personal and failed actions apart** | Five small numbers in each account, 11 bytes |

**No position, not a verdict.** A verdict would be proved, but is itself history, and uses the number. With no position there is one rule for the door and for the order
(`Charge`), and the same bytes can be sent later. The price: the refusal is only a node's word, and a client keeps the action until it expires.

**The overdraft.** The door sees the certified state, a second behind. Were its limit the ledger's, each refill of one action would open it for a second, and all
that came through would be gossiped, passed over and never charged. So the ledger allows twice the limit and the door does not: the flood is paid for, and shuts the door for hours.
Memory has no overdraft, so a flood that arrives just as memory runs out is passed over unpaid. Fair queueing is what bounds that.

**Invitations** lie in the guest's record, so each now names its host, who is charged and refunded. Never refunding was simpler, but at ten invitations a member a year it would use up a co-op's room in two.

**The highest number.** Ranges near 2^62 could push an account's retired numbers to the top and kill it for good. A limit on the jump from the last number would still let
enough actions get there. A ceiling that rises with block time always leaves room, and needs nothing from clients.

**What it costs.** `LedgerBenchmark run DIR 4000 15 0` with 2 million members, side by side with b8db2d5 on a machine at a load of 45, twice: applying took 8.7 and 8.5 µs an action
against 6.5 and 6.4. That is 0.09 core at the peak, about 4% of a node, and it includes the other changes to the rules made since. In a flight recording charging was about
half of it. The rest is spread thin; records grew past 55 bytes, where SHA-256 needs a second block.

**Wrong guesses.** An account first had 8 MiB for failures and 8 for posts. On four nodes the `actions` abuser then had 224,000 actions ordered before it was stopped. No honest account comes near a megabyte of failures, so they are now 1 and 4.
