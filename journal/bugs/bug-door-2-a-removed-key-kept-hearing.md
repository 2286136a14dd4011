# door-2: A key that had left an account still got its pushes

**Found by** a tester of the mirror, on real nodes. A key was added, subscribed and left while the mirror's writer was held up.

**Cause.** Subscriptions were weeded only when the hash of [door-1](bug-door-1-a-killed-mirror-lost-warnings.md) differed, and this one was saved after its key had gone.

**Fix.** They are weeded at every read of an account, and saving one asks for a read. A read that is older than the subscription's own check removes nothing, since it may not know a new key yet. A removed device's waiting pushes go too, but for the warning.

**Test.** `MirrorNoticesTest.warnsOfAKeyThatCameAndLeftWhileItWasDown`, which fails without the two fixes. The tester's script passes.
