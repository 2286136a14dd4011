# clients-2: `commons verify` rejected the TypeScript library's true statement

**Found by** a tester of the clients, on real nodes. Once the other party had erased a reference, the library's CSV and OFX files were "NOT valid".

**Cause.** For a reference that does not open, Java wrote `(sealed)` and TypeScript the line's raw text.

**Fix.** TypeScript writes `(sealed)` too.

**Test.** "a statement's files spell a reference that does not open as the command does".
The tester's script passes, with and without its trigger.
