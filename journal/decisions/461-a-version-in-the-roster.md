# A version in the roster, raised by a proposal

**The problem.** Nodes of different versions hung up on each other, a data folder was tied to one ordering rule, and nothing in the order said which rules a block was made by.

**Where the number lives.** In the block header it would be sent with every receipt, and could change in the middle of a graph. In the governance record alone, a client would have to read state to learn it, in a form
that it may no longer understand. The roster is certified at each change of epoch, reaches every client before the first block that needs it, and is what the replica builds its graph from. It costs one byte for each roster.

**Who says that a node is ready.**

| Option | For | Against |
|---|---|---|
| The node, by a new kind of item in its events, as in Sui | no operator has to act | a new signer in the ledger, a new part of a block's body, and code in the replica |
| **The operator, by approving a proposal** | one new `Change`; it is announced, withdrawn and lapses like any other; the grace period is voted with it | an operator can approve too early |

The second was built. `roster approve` asks the operator's own node which version it speaks, which guards against the mistake and not against a lie.

**Testing it.** A switch in the product that pretends to be version 2 would have tested the switch. `UpgradeTest` patches two source files and compiles them, and the nodes get the result first on their class path.
That is why `Version.newest()` is a method: a constant would have been compiled into its users.

**The last approval.** If `Approve` itself enacted, its receipt would no longer show by itself whether credits were issued, and every reader of statements would need to know. So the command reads the proposal after its
approval's receipt, and sends `Enact` if it is carried. Of two last approvals the later one sees both.

**Moves.** A seat keeps its first address, since a node without state has nothing else, and the governance record holds a later one. Nothing tells the links of a move: the dialler looks the address up before each call.
Both ends now call, the lower id only after 3 to 6 s, which covers a node behind a router and a move that is not yet announced alike.
