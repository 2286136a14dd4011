# Closed spaces

Anybody could read a space by invitation. Logins would stop strangers and not operators, so a closed space is encrypted by its members. [CLOSED-SPACES.md](../../docs/PROTOCOL.md#closed-spaces) has the design. Only the chosen options were built.

## A device's key

| Option | Against it |
|---|---|
| Each device publishes an X25519 key | More state, an action for each device, and nobody can be included before they have sent it |
| Derive one from a signature | It must be published too, and a browser need not sign deterministically |
| **The Ed25519 key itself, on the Montgomery curve** | One secret serves two purposes. A key that version 1's page hid in WebCrypto can only sign, and must be rotated once |

The proof of an account's keys is then also the proof of whom to encrypt for.

## A removal

| Option | Against it |
|---|---|
| MLS | Each device keeps state that the ledger cannot give back, and it has no past for a new phone |
| Wrap each key epoch for every device | 0.72 MB for 10,000 devices, at each join and departure. An account may post 4 MB at once |
| Only moderators renew | Nobody can post between a departure and a moderator's visit |
| A key tree that any member updates | Who updates it knows the secrets that they made, and keeps them after their removal |
| **Two levels, and a group is dropped when its maker leaves too** | Removing the maker of all groups costs as much as the flat design. At most 33,000 devices |

A removal and the next post, with 10,000 members of one device each. Four real nodes, Chromium and the command shared four cores of a busy machine, over loopback. One run of
`npm run benchmark -- closed`. The command's times include starting Java, and the page's a reload.

| | The command | The page | Posted |
|---|---|---|---|
| One group is made anew | 4.4, 3.9, 4.5 s | 2.1, 2.1, 2.1 s | 19 KB |
| All 53 are | 14.0 s | 9.1 s | 0.72 to 0.77 MB |

The removal itself is one action. Whoever renews also downloads all groups, about 0.7 MB. No real phone and no slow link was tried.
In Node, `@hpke/core` took 1 to 2 ms for a wrap with WebCrypto's X25519, and 4 with the scripted one that older browsers get.

## The past

A space that shows its past seals the last 16 secrets into each key epoch, so the next post lets a newcomer read. That chain would give a newcomer everything, so other spaces have only asks and grants.
A member who posts without knowing the last secret leaves a gap, which a later epoch's list or a grant closes.

Granting at the invitation was dropped: a guest who never joined would hold the present key.

## Holes in the first sketch

All were found by reading.

- A newcomer copies an old epoch's wraps into a note that also lists them, and asks for it. So wraps are bound to their note's whole head.
- A thief makes a group that leaves the stolen key out, and knows its secret anyway. A post names only its account, so groups are signed, and go with their maker's key.
- A member erases their own key note, and with it others' posts. So notes have no author.
- A hostile note names another closed space's post, a private node refuses that read, and nobody can post. So a refusal counts as no note.
- The command knows a repeated post by its bytes, which now differ each time. Its salt is therefore a keyed hash of the text.

## Left

- In a space of over 32, a removed device reads on until its owner's next visit. Checking every member's keys at each post would take 10,000 reads.
- A newcomer waits for another member before they see the past.
- Joins that come faster than a renewal takes can make a post fail, after eight tries.
