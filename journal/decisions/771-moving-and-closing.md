# Moving and closing an account

Moving meant a second account, and nothing closed one. A thief with one device must gain nothing by either: a move to a friendly co-op would escape a freeze, or let that co-op freeze the owner.

| Option | Against it |
|---|---|
| One action, signed by the member and the new steward | The thief needs only a steward |
| A motion that takes effect after the delay | Motions take effect with no action. A move changes two co-ops' budgets and lists, and can fail |
| **A mandate that waits for the delay, and an action that uses it** | Two steps. But objecting, cancelling, officers' quorums and forecasts were all there |

The sketch had closing pay out and leave a tombstone.

| Question | Chosen | Against the other |
|---|---|---|
| Does closing pay out? | No. A closed account can still pay | The action must name the exact balance, so a stranger's one credit would stop it |
| Do keys and guardians go? | No | A late wage would be lost, and so would the right to read one's own past |
| Does a run's row arrive? | Yes | A batch is paid whole, and its name is bound, so one leaver would stop 255 wages for good |
| Do open claims stop it? | No. They stay | A thief could accept an invoice that keeps the account open for ever, and a debtor can walk away anyhow |
| Does a balance below zero? | Yes | The debt would leave the ceiling of the co-op that gave it |
| Do offices end? | No | A leaver could take a treasury's quorum along |

So all of it can be undone by a move.

Two traps were found by reading. The index of opening keys mixes in the co-op and assumes that a mark never changes, so a restarted node would have disagreed with a running one after a move. And sixteen mandates that are granted while a wish waits would have made
a record that cannot be decoded. `DeparturesTest` has both.
