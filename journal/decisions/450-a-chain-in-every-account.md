# A chain in every account, and lines on every node

**The problem.** A statement was a scan of the blocks ([071](071-onlookers-pay-their-own-way.md)): yesterday's wages were 1,200 pages away, and a node could leave a line out.
After 69 minutes a payment that went through and one that bounced got the same answer.

**Proving that nothing is missing.** Only the last was built; the others fell to arithmetic.

| | |
|---|---|
| A count or a back pointer in the record, and a receipt for each line | No hash in the state, but a certificate for each line: 1,000 pairings in a browser, and a kilobyte a line. |
| A second tree, over the chains alone | An archive could then prove any moment by itself. It doubles the tree's work, which is most of applying. |
| A chain of two levels, to skip old lines | 64 bytes an account in every snapshot. |
| **One chain in the record** | 37 bytes, and one hash a line. One certificate proves a statement of any length. |

A line has no balance and no action id. Without the balance it follows from the block alone, so an archive, which has no state, makes the same lines. Without the id it is 20 bytes and not 52;
the signer's number leads to the position, and the position to the receipt. That also gives a proof of which rival took a number, which an index by id could not.

**An old period** would take every line since, back from today's record. The plan was to keep proofs of all accounts at each month's end, which needs a state to prove from. But any proof after the period will do.
So an archive just reads an account from the network whenever it has had 4,096 more lines: three reads a second at normal load, and none for a quiet account.

**Who keeps the lines.** The plan was three keepers for each account. That costs a node a hundredth of the writing, but needs routing to keepers, rebuilding after a snapshot or a lost disk, and a handover when a co-op
leaves. With every node keeping all recent lines, and the archives all, none of that exists. Keepers would not have saved the hashing, which every node must do; they would have saved about
0.03 of a core in merging and saving ([451](451-what-the-lines-cost.md)), and let a node keep a hundred times longer before it asks an archive. Not built, so not compared.

071 put an index at half a core, for random puts. Sorted volumes, written once, avoid those: each group of lines says where the one before is.

**What went wrong.**

- An archive read its volumes back with a call that had just been limited to 8 MB, so it stalled at about 3,000 actions a second. No test had a volume that long. `StatementBenchmark` found it at once;
  now `LineArchiveTest` has one ("Read back an archive's long objects in pieces", `bf87ee21`).
- A treasury's archived lines took two requests for each 4 KB: 56,000 to 128,000 a second on loopback, and far fewer over any distance. Reading 128 KB backward gave 430,000 to 790,000 (`2e3139f7`).
- OFX has no opening balance. Its list of other balances is refused by `ofxdump`, which knows version 1.6, so it is a note.
