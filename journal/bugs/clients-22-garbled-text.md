# clients-22: without a UTF-8 locale, a garbled reference was signed

Found by a review.

**How it showed.** Under `LC_ALL=C`, "Miete März" was paid with two U+FFFD.

**Cause.** Only the space commands checked.

**Fix.** All arguments are checked once, before any command runs.

**Test.** `OutputTest.aGarbledReferenceIsNotSigned`. The review's own test failed before the fix. Its script on four real nodes now exits with 0.

**Cost.** No argument can hold a real U+FFFD.
