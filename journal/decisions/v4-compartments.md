# A voter outside a private space reads their poll, and nothing beside it

**The problem.** A proof shows whole pages of a tree. So a voter outside a private space was refused even their own poll, and could not replace a
ballot (promise 103), while an elector saw members' numbers and records' keys in the inner pages (promise 80).
[The second reading](v4-first-check-of-the-promises.md#the-second-reading) found both.

| Option | Verdict, by reading unless marked |
|---|---|
| Fences: an entry of 1 KiB on each side of the polls | Built earlier, and now deleted. It parts the leaves, but the inner pages' keys come from both sides. Nor was anything beyond a fence salted, so a link there confirmed a guess at the records |
| A fence for each poll | The same fault, at 2 KiB a poll |
| A Merkle tree within each page, which hides the neighbours | Twenty hashes a page for one. An absence still shows both neighbours' keys, and each entry needs a salt |
| The mark in the voter's own tree, and the question from its receipt | It mends the replacing alone. The voter has no tally, the elector still sees numbers, and each ballot opens a second tree |
| A table of polls in the state | A new extent in the summary that every account's read carries |
| **Compartments** | Chosen |

**The design.** In a space by invitation that has had a roll, the top of the tree is a directory. It links to a tree of its own for the members, the
records, the bylaws, the count, and each roll, list of voters, poll and list of ballots. A directory's pages are ordinary pages whose levels count from 16,
so storage, snapshots and the audit follow its links unchanged. No query changed, and no account's tree.

- A key's compartment follows from the key, so an absent poll is proved by the directory alone. A first draft had walls that the rules put up, and an absent key then showed its neighbour's leaf.
- Each compartment has a salt. It is renewed from the space's whenever the compartment changes, since a former member could otherwise try each tally against a link.
- The upgrade divides the old trees. Rebuilding would take time for each ballot of 400 days. Cutting changes one page a level for each compartment, and then joins the thin pages along the cut.
- A roll that no poll or bylaws use is not shown to those on it, since it may be no more than a list of the members.

**What an outside voter still learns.** The directory's names: which numbers the other rolls and polls have, and whether there are ballots, bylaws or records. Its links show when each changes.

**Tests.** `OwnerTreeTest` divides trees of six sizes, compares them with a map, and checks that no page of a proof has a key from elsewhere.
`OldPollsTest` upgrades an open poll. `PrivateDoorTest`, `PollCommandsTest` and `polls.test.ts` read and replace as an outsider. Undivided, the outsider is refused; undivided and admitted, the proofs
show the other roll's question and the records' keys. Both were seen.
