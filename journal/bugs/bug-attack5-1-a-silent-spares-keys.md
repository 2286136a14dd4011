# attack5-1: A repaired machine took the old keys of a silent spare

**Found by** a tester of the fix of [attack3-2](bug-attack3-2-a-copy-took-the-old-key.md), on real nodes. A seat had moved to a spare machine. Its co-op made new keys on the repaired one, and started that to await the vote. It took the old keys.

**Cause.** The note that the keys had run in this folder says nothing of where they have run since. The first fix gave them up at an event of the spare's, but peers hold only recent events.

**Fix.** `coop init --new-node-key` deletes the note unless a node is running in that folder, and says what follows. A node that halts deletes it too, since it still holds the folder's lock. So a node takes only keys on which it was running when they were retired.

| Other option | Why not |
|---|---|
| Peers remember each seat's last event | New state that must outlast their restarts and epochs |
| Demand a whole event log | A machine whose mainboard died has one |
| Let the note lapse after some minutes | One more guess |

**Tests.** `KeyChoiceTest.norThoseThatWereRetiredWhileItWasStopped` and `norThoseOnWhichItHasHalted`, seen to fail without the fix. The first replaces an expected failure on real nodes. The other two cases about keys left `RecoveryTest` for `KeysBeforeTheVoteTest`, where the network stands still while a node is away, so no timing decides what its peers hold.

**Cost.** It takes back a part of the fix of [operate3-3](bug-operate3-3-a-restart-before-the-vote-on-new-keys.md). A node whose new keys were made while it was stopped waits for the vote, as in version 2, unless `node.conf` names the old file. So does one that only an older release has run, and the command says so in both cases.

**A lead that was no bug.** A clone that tries the old keys does not halt. It gives them up at the original's first event, and waits with the new ones (`KeysBeforeTheVoteTest`).

**What stays.** A machine that was running on the old keys when the new ones were made goes back to them at each start. If its seat has moved meanwhile to a spare that is silent, nothing tells it so. The spare then [halts when it returns](bug-attack5-2-a-copy-from-a-backup-signed.md).

Neither rest can be mended without the other bug. With a silent spare and with none, a node has the same files and hears the same, and it must take the keys in the one case and leave them in the other.
`KeyChoiceTest.norThoseThatASilentSpareHasTakenSince` and `itGoesOnWithKeysThatWereRetiredWhileItWasStoppedIfThereIsNoSpare` are expected to fail.
