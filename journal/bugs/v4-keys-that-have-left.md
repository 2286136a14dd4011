# Closed posts were lost with a key that others removed

## The bug

[The hand-over](v4-hand-over.md) runs before a member changes their own keys. Three changes passed it by: a recovery by guardians, a
treasury's new key (by its officers, or after an election), and a vote by or against a key that is being voted out. In each, the only
member of a closed space then read "locked for this key" for ever, even with the old key's file in the same folder. The removed
device's page made it worse: it told the member to delete the key.

## Options

| Option | Why not, or why |
|---|---|
| Run the same check at those votes, as was planned | A guardian or an officer may read neither the space's notes nor, as a guardian, the statement. They could only refuse blindly, and a recovery must not wait. |
| Let the old key hand over during the delay | The first vote locks the account, and a leaving key reads no space, since it may be a thief's. A treasury and an election have no delay at all. |
| Hand over by itself when a voter has the old key in the folder | One officer's vote would give the secrets to a key that no quorum has accepted. |
| Seal for guardians and officers too | They would read every closed space of their wards. |
| **Let the new key take over from the old, at any later time** | Chosen. |

My wrong guess was that the old key must be asked *before* it leaves. A hand-over needs a key that opens and a key that signs, and
those need not be the same. The notes stay on the ledger, the new key may read them, and the old secret opens them for as long as
it exists. So `takeOver` is the same hand-over with the roles split, it changes no format, and no vote has to check or wait. It also
heals accounts that were recovered long ago, and a removal with `--leave-behind`.

One thing differs. A hand-over believes the notes about what its heir holds. In a take-over the heir is at hand, so it tries its own
key, and a forged grant cannot make it skip a secret.

| The old key is | The way |
|---|---|
| In the command's folder | `key link` and `key hand-over` take over by themselves |
| A file | `key hand-over --from`, or Keys on the page |
| In a browser, without its file | The removed device shows its link. Added again, it hands over as any device does |
| A treasury's, whose holder would not part with it | `key hand-over --to`, or the successor's link, before the officers vote |
| Gone | Another member's visit, as before. Otherwise the posts are lost, which stands in the guarantees |

The voter is told to keep the key, and so are the removed device, whoever deletes a key from a browser, and the reader of a locked post.

## Tests

`KeysThatHaveLeftTest` has the three cases and the limit, at private nodes. Before the change, each case ended with a locked
post. `closed.test.ts` has the three ways of the page. The three cases also passed on four real private nodes of `commons up`, on a shared machine.
An older test of a recovery kept its "lost" phone in the folder, where `key link` now finds it. It moves that file away for the one command.

## Left

Leaving a closed space was not checked for posts that only the leaver opens. That [lost posts for good, and is mended](../decisions/v4-trying-the-gate.md).
