# One confirmation, which no second tap can reach

**The problem.** Two taps on Review, 200 ms apart, paid: "Pay now" appeared where Review had been. Two taps on "Stop it" stopped two rents, since the next row moved
up. The page had three ways to ask: a panel in place of the form, the browser's `confirm()`, and none. What it said was often wrong as well. Dismissing one of two
guardians removed both without a word, a vote with a delay of three days "was done", and an objection that stopped nothing was "Saved".

## Options

The first three were reasoned about, not built.

| | Against it |
|---|---|
| Ignore taps for a moment after a change | Somebody who thinks that the first tap was missed taps again after a second or more |
| The browser's `confirm()` everywhere | It cannot list payees, show an error or wait for the signature, and its button is where the browser likes |
| Slide or hold to confirm | Hard with a tremor, a keyboard or a screen reader |
| **A modal dialog whose buttons keep clear of the last tap** | Chosen |

The dialog measures its row of buttons, and moves if the last tap was within 40 px of it. That holds for Cancel too, or the second tap would close it unseen. It also
ignores taps for 500 ms, for a tap whose place it cannot know, as on a link in another app. The keyboard's focus is on its text, so Enter twice does nothing.

## What it says

A change of access is first counted by `forecast`, as the ledger would count it. That gives the time, who is removed and what is held, or the one reason behind
*unfit change*. A vote's receipt proves only that it was counted, so afterwards the page reads the account, and says "Saved" only once the motion is in effect.

**A wrong guess.** An officer's vote was first matched to the open ones by the run's name. With a vote on other rows of that name open, an approved run was said to
need more votes. It now uses the ledger's own test of equal terms.

**Still open.** To the ledger, removing a member and lifting their ban are one operation. The page looks at the bans at the review and again before it signs, so a ban
that another moderator makes in the last second can still be lifted.

`taps.test.ts` and `access.test.ts` were run against `b1de3a53`, and each of their tests failed there.
