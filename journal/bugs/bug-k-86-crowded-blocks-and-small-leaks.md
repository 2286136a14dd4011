# k-86, k-83, k-92 and k-95: Crowded blocks, small leaks and nuisances

**Found by** earlier reviews, by reading, and k-83 on real nodes. [Pay runs](bug-k-86-pay-runs-crowded-out.md) and [k-83](bug-k-83-actions-carried-for-nothing.md) have their own entries.

## Mended

**A dozen co-ops could keep every other's erasures and guardians' votes out of each block (k-86).** Each may take half of the room that is left, and eleven halvings leave none of 2,048. From version 3 a co-op's first erasure in a block needs no room. Nor does its first vote, if the lists that it may go through have at most four wards.

The cost is a longer block at worst: by calculation 115,000 reads of wards with 99 hostile co-ops, which their allowances pay for. The first two tests of `CrowdedBlocksTest` were seen to fail.

## Open

The reasons below were arguments. [k-92](bug-k-92-small-leaks.md) was tried later.

| Id | What stays | Why | Expected to fail |
|---|---|---|---|
| k-86 | A steward's accounts fill their co-op's line | Each sends what a member would | `BacklogTest` |
| k-92 | A card shows when its account changes | Its proof has the hash of the rest. Cards would need a tree of their own | `CardsTest` |
| k-92 | A roll's maker learns accounts' kinds | The roll is published, and leaves those kinds out | none |
| k-92 | Spaces' feeds carry other spaces' erasures | Without the post's record, a node would otherwise leave an erased text in a mirror | none |
| k-92 | Rows of version 1 and a sealed payment's receipt confirm guesses | Those bytes are certified | none |
| k-92 | Equal posts of the command show | Their salt is how the outbox knows a repeat, and its files are named by it. A fix needs another index in the folder | none |
| k-92 | A guess takes no constant time. Former members confirm a membership | The latter ends with the next change of members. Neither was tried | none |
| k-95 | Another member's poll keeps a roll from being cleared | Its tally could not be checked without the roll. It costs the keeper 80 bytes for 512 accounts | `MembersVotesTest` |
