# Closed posts were lost with a removed device

## The bug

The only member of a closed space added a second device, and the first lost its connection as soon as it said "Saved". The
member removed the first from the second. Three days later the posts were "Locked on this device" for ever.

A closed space's secrets and a reference's secret are sealed for device keys. The page sent `addKey`, began the hand-over
afterwards without waiting for it, and dropped its failure. The comment said "the new device can still ask this one", which
holds only while this one is ever opened on that very space again. The command handed over first, but only warned if that
failed. Neither looked at anything before a removal, and neither handed over before a key resigned.

## Options

| Option | Why not, or why |
|---|---|
| Keep a note "hand over to K" on the device, and retry it | Mends the case. It does nothing for a key that the command added, for accounts that are in this state already, or for what is sealed between the hand-over and the `addKey`. |
| Have the ledger refuse the removal | It cannot see into envelopes, and a stolen key must be removable at once. |
| Seal for an account's secret, which all its devices share | A removed device would go on reading, unless every removal renewed every space. |
| **Read from the ledger who was given what** | Chosen. Key notes name their devices, and an envelope has four bytes of each key. So any device can tell what another holds, without a secret. |

That one question serves three rules:

1. A key is added or replaced only after the hand-over. "Saved" then means that the new device reads everything.
2. A hand-over sends only what is missing. So it is safe to repeat, and the page repeats it for each other key of the
   account until it has succeeded once. That also heals the accounts that the old page left half done.
3. Before a removal, a key that leaves hands over to all that stay. If another key leaves, the change is refused while
   anything is addressed to it and to no key that stays.

The member can override 1 and 3, since a stolen or lost key cannot wait. The box for a removal is there from the start:
the check reads the whole statement, and a theft is no time to wait for that.

## What I guessed wrong

I took it that a device could tell which references it had passed on. It could not: a share was sealed only for its heir, so
each repeat would have sent all again. A share is now sealed for its sender's present key too. An older share that the
checking device cannot read counts for the key that leaves and not for one that stays, so doubt refuses the removal.

My first version checked every vote that removes a key. The test of a thief who strikes first then failed: a key that is being voted out
may not read the account, so the owner's claim was refused with "try again later". Such a key now votes unchecked, and the dialog says so.

## Limits

Guardians hold none of the account's keys and may not read its statement, so their recovery checks nothing:
[the new key takes over afterwards](v4-keys-that-have-left.md). The notes are
believed about whom they address. A hostile member can forge a grant, but then there is another member, whom `tend` asks. That guess [was wrong](../decisions/v4-trying-the-gate.md).

## Tests

`closed.test.ts` has the first case and the refused removal. `HandingOverTest` has the refusal, the repeat that sends nothing
and the key that resigns. All four fail on the code before this change.
