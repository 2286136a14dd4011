# Made-up grants, signing without sending, and a payment during a rotation

These were known (n-64, n-65 and n-66), from models that tried the hand-over. Each could leave closed posts or sealed references with no key that opens them.

## A grant that nobody but its reader could verify (n-65)

Any member can post a note that says "this key now has these secrets". The routine hand-over believed it and skipped those secrets, and a visitor took it for the answer to a
request. So a hostile member could keep a device or a newcomer locked out, until the last key that opened the posts had gone.

| Option | Verdict |
|---|---|
| Believe no note, ever | Each visit would send every secret again, and end the key epoch |
| Sign grants | A hostile member can sign rubbish |
| Seal for the granter's own key too | Only that one device could verify it, and it is a new format |
| **Derive HPKE's ephemeral key from the secrets and the note's head** | Chosen. Whoever has the secrets seals them again and compares. The format is the same, so older libraries open these grants |

The secrets are 128 random bits each, so the derived key can no more be guessed than they can. One ephemeral key seals only one text for one recipient. An [earlier trial](../decisions/v4-trying-the-leaks.md)
passed this over because the TypeScript library documents its `ekm` as meant for tests. It is RFC 9180's `DeriveKeyPair`, the version is pinned, and both libraries' tests pin one grant's bytes.

The price: an older library's grant cannot be verified, so it is sent once more. So is one that also holds a secret which the visitor lacks. In return, a repeated `handOverForGood` now sends nothing.

A first draft verified every grant to the key. A hostile one can name another space's post, whose refusal fails the whole hand-over. So only grants of this space's own key epochs are looked at.

Making the groups' wraps verifiable as well was dropped. Large groups are kept for many key epochs, so one from an older library would have ended the key epoch at each visit. A device that its group's maker has cheated asks, and is now answered.

## Signing without sending (n-64)

`--sign-only` skipped the check, since the check sent grants. With verifiable grants it needs to send nothing. So a rotation, a removal or a leaving is signed only if the heirs already have everything, or with `--leave-behind`.
The steps before a change of keys stood in the command and in the page, and programs had to repeat them. They are now `Succession.prepareFor` and `prepareFor` in the libraries.

## Sealed between the hand-over and the rotation (n-66)

`key rotate` now ends by taking over from the old key, if the new one is in the same folder. Otherwise it says to keep the old key.

A payer who read the old key before the rotation, and paid after it, still sealed for the old key alone. Now both outboxes and the port read the payee's card once a sealed payment has its receipt. If the envelope names none of
the present keys, they share its secret with those. That costs one read for each sealed payment. It comes before the action leaves the outbox, so a payer who is killed does it at the repeat.

| Option | Verdict |
|---|---|
| The ledger refuses a stale envelope | It needs no payer to come back. But it refuses a payment for the sake of its note, and has every node parse every envelope |
| The rotation seals the old key's secret for the new one | One action for everything. But that secret also signs, wherever else the key is used |
| **The payer forwards it** | Chosen. No new rule or format |

## A program that only rotates, or only leaves (n-64)

The outboxes signed both without a hand-over. They now call `handOverBefore`, and sign nothing if that fails. `leavingBehind` (`mayLeaveBehind`) insists, and the command and the page give it, having handed over themselves.
No vote and no recovery waits for this.

## The ninth member (n-65)

A leaver gave the secrets to eight members, and any other had to ask those. Now every other device gets what no note has given it. In a space that hides its past those are only the devices that were added since.
Where the past is shown and over eight devices lack something, the leaver begins key epochs that carry 16 secrets each, and reach all at once. In the test 40 new devices took under 20 actions, and a repeat none.
It costs a leaver a read of every member's card, as a post does. It was not timed in a space of thousands.

## Tests

`HandingOverTest`: `aRoutineHandOverBelievesNoMadeUpGrant`, `norDoesAMadeUpGrantAnswerARequest`, `whatIsSealedDuringARotationIsTakenOverAtItsEnd`, `soIsWhatIsPaidJustAfterIt`, `aProgramThatOnlyRotates…`, `aProgramThatOnlyLeaves…`,
`aNinthMemberReads…` and `whereThePastIsShown…`. `KeysThatHaveLeftTest`: `aKeyIsNotSignedAwayBeforeItHasHandedOver` and `norIsALeavingSignedThatLeavesANewcomerWithoutThePast`. `PortStoreTest.aReferenceReachesAPayee…`.
`closed.test.ts` has the made-up answer, the rotation and the leaving for TypeScript.

## Open

- **A reference that is paid between the hand-over and the rotation,** if the new key is on another device. The payer sees the old key, which can sign nothing afterwards. It takes `key hand-over --from` with both keys, or the payer's
  `reference share`. A rotation that names the statement's end, and is refused after a later line, would end this, and would let a stream of payments keep a key from being replaced. `HandingOverTest.alsoIfTheNewKeyIsElsewhere` is expected to fail.
- **A program that signs without an outbox** hands nothing over, and forwards nothing. Signing needs no node, so it cannot check. Guardians and officers cannot either: see [keys that have left](v4-keys-that-have-left.md).
- A reference is not forwarded if no node answers within 3 s of its receipt, or if the port is killed just then.
- Beyond the eight, the leaver believes what a key epoch's maker says that it has wrapped. A device that was cheated there still has to ask.
