# Three faults in taking over a store of version 4

**Found by** a model that had not written [the port's redesign](../decisions/v5-a-key-is-signed-only-if-it-is-new.md), on real nodes, within twenty minutes of it. All were caused by it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A sound store, with 30 equal payments by hand. After the upgrade 7 of 150 new keys got 409, with no warning | Every payment of 35 days that the store lacked counted as perhaps a lost key's | Only those that version 4 doubted too: the ones that it had listed, and those since its newest receipt. The mirror warns of them, and `--accept-gap` ends that | `Version4MirrorTest.aPaymentByHandBeforeTheLastReceipt…` |
| The upgrade is taken back with the earlier copy, and made again. The keys in between paid twice | Version 4's fence replaced the tagged one, and the payments in between were judged by marks, which they do not have | A tagged fence of that key on the statement is a gap | `Version4MirrorTest.anUpgradeThatWasTakenBack…` |
| Two tills on one account had run the same first order. Each then found a gap at every start | The store's tag came from its first row's key and request, so that two copies would agree | It comes from that row's signing key | `StoreSchemaTest` |

The first fix gives something up: a key that version 4 had both lost and failed to find before the upgrade is not looked for again. To let the doubt lapse after 35 days, as version 4 did, was rejected, since it would be a guess again.
