# user-2: A register's total became a member, and was paid

**Found by** a tester who acted as a treasurer, on real nodes. Under `name,balance,currency`, the row `Total,150.00,EUR` got an account with 150. So did `Total EUR,150.00`.

**Cause.** In a register any text can be a name. A total counted as one only if its label was the row's only word, and one of a few.

**Fix.** A longer list of labels would only move the edge, so the sum now counts too. In both readers:

- Only the columns that are read decide whether a row with an amount is called a total. Its amount must then be right.
- A row whose balance is the sum of those above is refused if it has a word like "total", or if it is the last of four or more. That needs no knowledge of the language. The message says to call it Total, or to move it up.

The second rule can refuse a true member, by chance. With two rows above, 10, 20 and 30 would be refused, so it needs three.

**Tests.** The shared cases from "a total beside its currency" to "members who are called like a total". The tester's script passes.
