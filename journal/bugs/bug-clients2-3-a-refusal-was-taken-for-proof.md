# clients2-3 and k-12: a change of keys lost closed spaces and sealed references

**Found by** a tester of the clients (clients2-3), and by reading in [862](../decisions/862-sealed-references-and-plain-names.md) (k-12). The tester's script was lost, so the test below shows it anew.

**How it showed.** A node answered `forbidden` for a closed space's key notes. `key rotate` handed nothing over, said nothing, and replaced the key. If the nodes failed in any other way, it warned, and replaced it too.

**The cause.** A hostile member can name another space's post as a note, and anybody can write a stranger's post into a plain reference. So both libraries took every refusal to mean that there was nothing to read.

**The fix,** in both libraries:

- The ledger names the notes of a space's chain, and the shares of references. A refusal of one is now an error, and no post is called garbled for it.
- A refused envelope counts as a stranger's only if the line's own action, which is proved, is no sealed transfer.
- Nothing proves that a refused group is foreign. So readers still pass over it, but a hand-over gives what it can, and then fails.
- A share that the ledger turns down is a failure too.

The command and the page then leave the key as it is. `--leave-behind`, or a box in the page's dialog, replaces it all the same, since a stolen key cannot wait.
Giving the new key the old one's secret for opening would need no reads, but that secret can also sign.

**Tests.** `HandingOverTest.aKeyIsNotReplacedWhileANodeKeepsBack...` puts a lying proxy before four real nodes. `web/test/key-log.test.ts` and the browser's `access.test.ts` cover the other library and the page.

**The cost.** A member who names a foreign group, or history that a vote has let go, makes every later rotation need `--leave-behind`.

**Left.** A reference that is paid in the moment between the hand-over and the rotation is sealed for the old key alone. Its payer can share it again.
