# Mutual credit

Nobody could go below zero. The options were reasoned, and only the chosen ones built.

| Question | Chosen | Against the others |
|---|---|---|
| What the ceiling bounds | The sum of the limits | The sum of the debts lets a co-op lend more. But every payment to or from a debtor would write the co-op's record, one member's spending would bounce another's rent, and that record, which all members read, would show each amount |
| A limit below the debt | The line keeps two numbers: the limit, and what is backed | Refusing it lets a member borrow again whatever they repay. Counting only the new limit lets a steward reuse the ceiling without end |
| A negative balance | The record has the balance plus what is backed, behind one flag | A signed number changes every account's bytes, version 1's too. A separate debt has two encodings for one balance |
| The list of lines | In the tree of the steward who set each | The co-op's tree was the first plan, but every member of the federation may read that |
| A ceiling that is lowered, or a seat that is lost | One look at the co-op's record and the roster, only for a payment that goes below zero | A sweep over the co-op's accounts is unbounded work in one block |
| Overflow | The supply and all ceilings together fit in 63 bits, checked at each vote | A check in each payment would need a new verdict there |
| Who sets a limit | A steward | An operator's key is kept off line, and 5,000 limits are a steward's work. The price is that one steward can spend the ceiling |

A plain account has no new byte, and its transfer reads nothing new: it tests whether there is a line. That was not timed by itself.

What is backed does not fall as a debt is repaid, until a steward sets the limit again. That is the price of payments that touch no third record.

A closed account could at first be given a limit, and then nobody could have paid its debt in. Reading the two rules together found it.
