# Trying rescues and feeds as a user

Half an hour on four real nodes, against [histories](v4-an-action-names-its-history.md), [the chain of a space](v4-a-chain-for-each-space.md) and [the rule for signing](../bugs/v4-signed-blocks-given-up.md).
Nothing paid a stranger or paid twice, and no receipt was lost within the guarantee. Two things broke, and are mended.

## What broke

**A space's feed lacked the poll of an amendment, even at an honest node.** It was found by reading, and then shown on real nodes. The chain took only actions that are *done* and name a space.
The approval that opens such a poll is *approved*, and names a treasury. Yet this is the one poll that passes unless its voters notice it.

| Option | Why not |
|---|---|
| Take the space from the action's bylaws | An abolition has none, and the poll is held under the old bylaws, which may name another space |
| Link it, and let the follower work out the space from the links | A link from before the follower's start fits every space |
| A second number in the outcome | Every earlier library would fail on such a receipt |
| **`created` names both space and poll, as a term does** | Chosen. Only version 4 has such outcomes |

An officer's early repeat has the same outcome, so it is chained too. `MembersVotesTest` and `web/browser/feed.test.ts` were seen to fail. The model of `lab/outside` now expects the new number, and a run of 60 s with amendments kept all 25 checks.

**`link request` printed dead links.** It asked no node, and named the history that its folder had last heard of. After a rescue, payers refused its link to a newer account, and "ask for a new one" gave the same again.
It now asks for up to 5 s. If no node answers it still prints the link, with a note, since making one needed no network before. `FolderAfterARescueTest` was seen to fail.

## What held

**Two rescues from one backup,** through the command. Both gave the number 1009 out, to different members.

| Tried | Result |
|---|---|
| A signed transfer from before the rescue | Proved never to be applied |
| A key's name whose enrolment was lost | Unlinked, and nothing was signed |
| A typed number, and a link, of an account that the first rescue lost | Refused as closed |
| A link of the first holder of 1009 | Refused |
| The link of a lost invoice, also beside a new invoice of that name | No such claim |
| A lost pay run, register and sheet of codes, run again | Each was done anew. Lost invitations were refused |
| An old member's link from before the first rescue | Paid once |
| Version 3's command | It reads. A payment has an unknown outcome, with a note that names the release to install. It takes a new link for a damaged one |

**A limit that the manual lacked.** The second rescue gave up the whole of the first one's history, so no node can call its actions expired. Repeating a payment from then says that its fate is unknown until it does expire.
With the clocks a day on, each was made once. Links from then are refused even for old accounts. That errs on the safe side, and is now in the guarantees.

**Feeds.** A proxy dropped, swapped and repeated each of nine entries in a feed of two spaces, after a rescue, and rewrote the paths so that every entry verified.
Among the actions were refused ones, an erasure, a repeat of it, and one in a third space. In all 27 cases each library gave exactly the nine, in order, and the honest feed had no setback.

**The only surviving signer had just caught up.** One node was down for 5 to 9 s. Then another was killed, so that the first was needed for every block. Within half a second of the next receipt it lost power (emulated), and the other two signers lost their disks.
In two runs with a rescue, all 2,313 and 2,791 receipts held. An earlier run stopped at `lock`, rightly: the script had not copied a ledger as step 3 demands. No run was made on the old code, so this does not show that it would have caught the old fault.

## The changed tests, read again

`RenumberedTest`, `DisasterTest`, `BeyondAThirdTest` and `RescuePlansTest` are no looser than the documents. `openSeeds` is stricter: every seed must pass, where one had to.
Three expected failures became tests of stated limits: too low an epoch from every operator, texts in a rescue's shared folder, and too few shards. They now pass while those losses happen.

## Not tried

[Shards from backups of different times](../bugs/v4-backups-of-different-times.md) on real nodes. Rescues and feeds in a private network, the page, the mirror, and TypeScript's outbox across two rescues.
Feeds of spaces from before the upgrade. A rescue that loses over 1,000 accounts. The amendment's entry in the Java library's feed, which shares `SpaceLink` with the node.
