# page-4: The page offered what could not be done, and lost a refused post

**Found by** a tester of the page, in a browser and by reading.

- *Vote* was offered to an account that is not on the roll. The page now reads that account's part of the roll.
- *Seat them* stayed after the board was seated. It goes when the treasury's term has changed.
- A refused post lost its text, since the form was cleared once the action was on its way. Every post now waits for its outcome, as those to closed spaces did.

Another member's open page shows an erased post until it next reads its posts, which is within 30 s. That is the age that any read may have, so it was left.

**Tests.** Both browser tests of polls, and "a refused post keeps its text".
