# clients-17: a steward's stolen key went on vouching for names after it was stopped

Found by a review.

**How it showed.** After the vote to keep only another key, `link pay` still showed a name that the stolen key had signed.

**Cause.** Both libraries asked only whether the account has the key.

**Fix.** They ask whether the key may act.

**Test.** `SharedLinksTest.aKeyThatIsStoppedVouchesForNoName`; `web/browser/strangers.test.ts`. The review's own test failed before the fix. Its script on four real nodes now exits with 0.

**Cost.** PROTOCOL.md's rule for names is stricter: while a steward's account is locked, none of their names holds.
