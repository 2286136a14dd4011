# move-2: the new command could not pay rents, requests or some runs before the move

Found by a tester who followed the changelog on four real nodes of version 1. It says to give members the new command and page first.

| What was done | What happened |
|---|---|
| `mandate collect`, or a sheet with a `reference` column | The old nodes cannot decode the new forms. The command said that the outcome was unknown. By reading, so did `link pay` and the page |
| The old command, in the same folder afterwards | It refused to pay anything, since it could not read the collection that was still pending |
| A treasury pays a sheet with references that its officers had approved without them, as version 1 did | "The officers have not approved this run" |

**The cause.** The fixtures hold what version 1 stored, so no test had a node of version 1 that answers.

**The mend.** While the newest roster that a client knows is of version 1, it signs that version's forms (`Version1Forms`), and the page does the same. A liar who hides the move
can make a client use them too. They are still valid, and protect against a repeat only as version 1 did. To refuse such payments instead would have stopped all rent until the move.

`Version1FormsTest` and `RunsTest` keep it so. That the commands use those forms was checked only on real nodes of version 1, which CI does not have.
