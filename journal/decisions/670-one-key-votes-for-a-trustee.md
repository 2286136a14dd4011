# One key votes for a trustee

[556](556-what-outlives-a-phone.md) let any key of a guardian or an officer vote, so that the office would survive a change of phones. Every second phone and spare key file was then worth
a vote to a thief, and a treasury has no delay. `TrusteesKeysTest.aThiefWithAnOfficersSecondPhoneHasNoVote` showed one officer and one such phone taking a treasury.

| Option | Against it |
|---|---|
| Only the named key, as in version 1 | A change of phones ends the office |
| A key votes once it has been held for a delay | A second phone is old by the time that it is stolen |
| The board's record follows each rotation | An account does not know its boards, and anybody may name it |
| A voting key in the record, and a motion to hand it over | A new field and motion in three decoders, to say what the order of the keys says already |
| The oldest key | The page makes a spare key file early. Removing the old phone from the new one would give the vote to that file, or to a thief's key |
| **The first key, whose place goes to its rotation, or to the key that moved to revoke it** | The vote cannot move while its key stays. Nobody votes during the delay of a removal |

The rule for a locked trustee's senior key became the rule for all, so one case went. No format changed.

Two holes were found in the first draft, by reading:

- A thief seconds the owner's motion, and becomes its mover when the owner votes again or withdraws. So the delay starts again when the heir changes.
- A board names a second key, whose rotation would give the vote to the first. So a newcomer must be named with the first key, as the command and the page always did.
  A board that a program named otherwise under version 1 keeps its key. If that key leaves, the vote falls to the first: following it would take a record of former keys.
