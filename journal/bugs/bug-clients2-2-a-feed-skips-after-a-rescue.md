# clients2-2: the TypeScript feed skipped entries after a rescue

Found by a tester of the clients, on real nodes. That script was lost, so the cases below come from reading.

**How it showed.** A rescue gives up positions, and new actions take them. A feed that was past those positions never brought the new actions.

**Cause.** The feed noted which history it was in only when it brought an entry. One that followed a quiet account, or that a new program took up from a stored position, had nothing to hold the restart against. Java's
feed always has a `FeedCursor`.

**Fix.** A position now counts in the history that the client has last seen, by its reads or its bookmark. A program may have read on since it stored the position, so `feed` also takes a cursor, from `cursorAfter`. A bare
position with a client that knows nothing can only mean the present history.

**Tests.** Three cases after "a feed goes back to before the restart", in `web/test/rescue.test.ts`. Its mock node now reads a position that a filter follows.
