# clients-5: Namesakes in a register got each other's links

**Found by** a tester of the clients, on real nodes. Two John Smiths swapped accounts and links when the register was sorted and brought in again. A third, added above them, got a link that had been sent to another.

**Cause.** A row's key followed from the name, and from how many rows above had that name.

**Fix.** In both libraries a row has `details`, which for a sheet are the cells that are not read. Those of namesakes go into their keys. Only rows that are alike in name and details still go by order, and nothing in the file tells those people apart.
If a namesake's row changes, or a name gains its first namesake, an opened account matches no row, and the rule that was there for renamed people refuses the file.

Putting the details into every key was not chosen. One changed address among 2,000 would then refuse the whole register, and every earlier import would be unknown. The price is that a file in which one John Smith has replaced another gives him the first one's link, as it does when the first has moved house.

**Cost.** An earlier import with namesakes is known again only without its other columns. The changelog has the step.

**Tests.** `MoneyTest.namesakesKeepTheirLinksWhenTheRegisterIsSortedOrGrows`, and a browser test that holds the page and the command to the same accounts. The tester's script passes.
