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

## Tests

`HandingOverTest`: `aRoutineHandOverBelievesNoMadeUpGrant`, `norDoesAMadeUpGrantAnswerARequest` and `whatIsSealedDuringARotationIsTakenOverAtItsEnd`. `KeysThatHaveLeftTest`: `aKeyIsNotSignedAwayBeforeItHasHandedOver` and
`norIsALeavingSignedThatLeavesANewcomerWithoutThePast`. `closed.test.ts` has the made-up answer for TypeScript.

## Open

Each has an expected failure in `HandingOverTest`.

- **A program that signs a rotation itself,** without `prepareFor`, hands nothing over. Signing needs no node, so it cannot check. Guardians and officers cannot either: see [keys that have left](v4-keys-that-have-left.md).
- **A leaver gives the secrets to eight members.** If all of those and every other holder then refuse to answer, a ninth stays locked out. Giving them to everybody takes an action for each device, of up to 33,000. Not yet tried:
  one key epoch that carries 16 earlier ones, which would reach all members of a space that shows its past.
- **A payer who read the old key before the rotation, and pays after it,** seals for the old key alone. That key, or the payer's `reference share`, restores the reference. Only a rule that refuses a stale envelope would end this. Not yet tried.
