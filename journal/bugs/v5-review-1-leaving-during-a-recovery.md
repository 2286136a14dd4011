# A member left during another's recovery, and the posts were locked for good

Found by a model that reviewed the design. It was a loss in plain use.

## How it showed

Alice and Bob share a closed space, and Bob posts. Alice loses her key, and her guardians vote for a new one. During the delay Bob runs
`space leave`, which says "done". Her new key then reads "locked for this key", and no member is left to ask. If he leaves after the delay, she reads the post.

## The cause

`handOverToMembers` counted a member as a keeper of the secrets once it had looped over that member's keys, even if there were none. An account
that is being recovered keeps no key. Nothing demanded a keeper at the end either. The TypeScript library had the same loop.

Looking for the same mistake showed three more ways to an heir who is none:

- One guardian of two has voted. The account is locked and still keeps the lost key, so that key got the grant.
- A treasury after an election has a key that nobody holds. The grant was all zeros.
- The leaver's device does not open what another of their devices does. It gave nothing, and succeeded. That was a part of the known n-65.

## Options

| Option | Verdict |
|---|---|
| Grant to the key of the pending recovery, which the card shows | Rejected. The delay exists because that key may be a thief's, and a grant cannot be taken back |
| One reading key for each account, carried by the action that changes keys | It does not help here, since a recovery has no old key to seal the new one with. It also needs a new record |
| Let a member who has left still answer requests | The ledger refuses a stranger's posts, and nobody would come back to answer |
| **Fail unless each secret that somebody may have has an heir** | Chosen. The leaver waits out the delay, or insists. No recovery waits for it |

An heir is a member whose account is not locked, and who keeps a key that somebody holds. That is read again after the grants are final. One heir is enough, since the others can ask it.

## What its trial found

A model that had not written this showed a fourth heir who is none: a member whose account is closed. It keeps its roles, but could post nothing, so it answered no request. A card does not show
that an account is closed, so no leaver could tell. Version 5 therefore lets a closed account post key notes (`KEY_NOTES_OF_A_CLOSED_ACCOUNT`), which also lets it hand over before it leaves. A frozen
account, which a card does show, is no heir. Nobody has tried these two changes since, and the second has no test.

It also saw that `key add --sign-only` hands nothing over, and that nothing but a real `space leave` gives the members their grants, so that a leaving with `--sign-only` mostly needs `--leave-behind`.

## Tests

`KeysThatHaveLeftTest.nobodyLeavesWhileTheOnlyOtherReaderIsBeingRecovered` is the first case, with one vote and with two. `HandingOverTest.nobodyLeavesFromADeviceThatLacksWhatAnotherOfTheirsOpens`
and a case in `closed.test.ts` have the rest. The treasury without a key has no test.

## Left

The ledger's action for leaving names no state. So the only two heirs can leave within the same second, each having counted on the other. Either can be invited again, and still opens the posts.
