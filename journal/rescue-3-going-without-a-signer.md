# rescue-3: going without a node that has signed can split a rescue's signatures; open

Found by reading, while [operate-2](operate-2-a-lying-planner.md) and its twins were fixed.

**How it shows.** Of four nodes, one is away, and the others endorse a plan without it. One of them signs. The missing disk turns up with more on it, and to save that the operators make a second plan `--without` the signer, as the manual allows.
The other honest nodes sign that. A liar has endorsed both plans and signs neither. Neither restart can get three signatures, so the network never goes on unless the liar relents. No receipt is contradicted.

**The cause.** A node that has signed a restart signs no other, which is what leaves one history. The second plan's nodes cannot know that the one that they leave out has signed, and nothing binds them to the first.

**It is open.** Until it is fixed, the way to avoid it is never to go without a node that has signed, and to have that node plan.

**Left to try.** A step between `endorse` and `sign`, as in PBFT: a node signs only once a supermajority has locked on the restart, and a locked node endorses only that one, until it sees a later plan that all its nodes have endorsed. Every later supermajority then
has an honest node that is locked. It costs a command more, and a disk that turns up after the locks can no longer be saved. It has not been built.

**The test.** `RescuePlansTest.honestNodesSignOneRestartEvenIfTheFirstSignerIsLeftOut`, an expected failure.
