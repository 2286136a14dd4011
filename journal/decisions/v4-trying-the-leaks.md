# Trying the mended leaks, and grants that a member makes up

A tester who wrote none of it used these mends as a member and an operator would. The networks were real processes, private, on four cores of a
crowded machine. Each case ran once, and no time here is a measurement.

## What broke

**1. A made-up grant still lost closed posts.** [The gate's trial](v4-trying-the-gate.md#what-is-left) had left this open by reading. Tests showed it three
ways. The only key that opened a post was removed, on a forged grant to a third key. A founder left and gave nothing, on forged grants to the others. And a new key was
added without the post, which would then have gone with the old device. The cause is one: only a grant's reader can tell whether it is real.

| Option | Verdict |
|---|---|
| Believe the notes that one's own account has posted | Built first, and a wrong guess: a key note is stored without its author. So it believed nothing, and the old test that a repeat sends nothing caught that |
| Seal grants without chance, so that any holder of the secrets can recompute them | Not built. It would let a routine hand-over heal too, but the TypeScript HPKE library offers a chosen ephemeral key only for tests |
| Sign grants | Not built. It is a new format, and a hostile member can sign rubbish |
| **Believe no note before a step that cannot be undone** | Chosen |

Adding or replacing a key, a treasury's hand-over to its successor and leaving a space now give everything. That is one action for each space and device, up to 512 key epochs.
The check of a removal counts only what the key at hand opens. So it refuses where only a third key really has a post, until that one has handed over.
The routine hand-over of each visit still believes the notes, or it would post at every visit.

**2. The last member's leaving gave up all posts without a word.** The page now says so. The command has no dialog, so it refuses without `--leave-behind`.

**3. Texts stayed in PostgreSQL after a step back.** The mirror cleared them only at its first run without `--texts`. The mirror of 876a4b42 still runs on that
database and stores texts, which were then never cleared. Now each start clears them.

**4. Asking for texts again deleted every post's row first.** While no node gave the texts, the table stayed empty, and a post that the network had let go would never have come back. The rows now stay.

## What held

| Tried | Result |
|---|---|
| Cards at all four nodes after the upgrade from 876a4b42, a rotation, new keys, a freeze, an unfreeze beside a killed node and payments, a rescue, and an empty disk | Each was right a second later, also for numbers of 15 digits. A key that the rescue had lost was off its card. `audit` found nothing |
| The command of 876a4b42 just after the upgrade | It read a stranger's card, and paid with a sealed reference |
| `deploy/nginx.conf` with its name in `public-addresses` | Both commands read an account and a statement, and paid. The old one cannot read a space of version 4, as the changelog says |
| The same proxy without TLS, and the plain port from another address | Both commands were refused, with the reason. So was a pass for the plain port at the proxy |
| A database of 876a4b42's mirror, with and without `--texts` in turn, and an erasure between | All texts came back but the erased one. SQLite kept its texts |
| A recovery that was voted under version 3, and fell due after the upgrade and a rescue | The card showed the new key. In a first run it did not, and nor did the key link. There a guardian had rotated her key meanwhile, which by reading ends her vote |

## The second reading

| Test | Judgement, by reading |
|---|---|
| `KeysThatHaveLeftTest`, the two cases of leaving | Sound. "And no more" bites only because `space read` goes from the newest post, which has drawn on the grant by then |
| `HandingOverTest` and `closed.test.ts`, the made-up grant | Sound, but for two keys only. The Java case needed a `key add` that was fooled, so it now adds the key through a node that keeps the notes back. Its demands are the same |
| `meeting.js`, `model.js` | Stricter. No walk over the accounts as an array is left |

## What is left

- A program whose own key leaves must call `handOverForGood` before `strandedBy`, as the page and the command do.
- A leaver gives only what the device at hand opens, and only to eight members, who might all be hostile.
- Mended since: a mirror's first start without `--texts` cleared texts, for good if the network had let them go. A warning in the changelog was
  no fix, and refusing to start would have stopped its webhooks. Now a database that has texts keeps storing them until `--no-texts`, at the
  price that an older mirror's log keeps leaking until its operator chooses. `MirrorTest` failed without that. The mend had no second tester.
- Not tried: more than one group of 32 cards, the old proof's end after 180 days, and forged shares of sealed references. The node with the empty disk was not seen to take a snapshot.
