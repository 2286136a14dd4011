# order-1: One message from one seat halted every honest node

**Found by** a tester of the core, on real nodes. A liar sent each peer an `AskHeld` whose first number was 2^63 - 1. All three honest nodes halted with "a varint cannot be negative", and named no peer.

**Cause.** `PollServer` added to the peer's number, which overflowed, and the answer could not be encoded. Any exception on the replica's thread halts the node.

**Fix.** The numbers go round. Refusing large numbers in the decoder was not chosen, since it mends this one field. Nor was catching around the handlers: a replica that throws may be half changed.
It still halts then, and now logs whose message it was. The donor's thread only reads, so there a number out of range gives an empty answer. A failing disk still halts the node.

**The same mistake elsewhere.** `ExtremeMessagesTest` runs seven whole nodes beside a liar that distorts what it hears, and invents messages of every kind, with numbers at the edges of powers of two.
It goes by reflection, and fails if a kind of message was never sent. Two nodes catch up meanwhile, and the answers that they get are distorted too.

**A wrong guess.** The epoch after an offered snapshot can overflow too, before its certificate is checked. A test of that passed without any change, so none was made.

**Tests.** `ExtremeMessagesTest` fails with the old `PollServer`, and `RealEffectsTest` without its fix. The tester's script passes. `-Dextremes.first` and `-Dextremes.seeds` run other seeds.
