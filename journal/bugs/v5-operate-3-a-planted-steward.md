# operate-3: the founders' folder could plant a steward in another co-op

**Found by** a model that tested the operators' tools on real nodes.

**How it showed.** After co-op 0 had contributed, somebody added `members.csv`, `roles.csv` and `posts.csv` to the shared folder. All four founders got one hash. A stranger was then a steward of co-op 0,
a member of co-op 1 could read its private space, and a post stood in its steward's name.

**Cause.** A co-op compared only the files that bear its own number. Any other sheet could name its members, its spaces and its size.

**Fix.** `coop found` refuses a row of another's sheet that adds a member to this co-op, gives its size, founds a space or posts in a member's name, or gives a role or has a post in one of its spaces.
A co-op agrees to such a sheet by copying it into its own `contributed/`, and a sheet that changes afterwards is refused again. This holds for a co-op that has contributed nothing, too, as soon as any has.

| Option | |
|---|---|
| List such rows | A founding cannot be done again, and the tester's run already had a note that nobody would heed |
| Refuse them outright | The manual lets members of any co-op have roles in a space |
| Refuse every sheet without a number | Founders who share one register use those, and a founder could put the same rows in its own numbered sheets |

**Tests.** `ContributionTest.nobodyElsesSheetAddsAStewardToACoop…`. `aMembersNameStaysWithTheirOwnCoop` had co-op 3 make itself a moderator of co-op 0's private space unasked. It now demands the refusal, and then gives the consent.

**What is left.** If no co-op contributes, all of them read the same sheets, and each must check those by eye.
