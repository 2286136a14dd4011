# clients-25: two `key new` at once both showed a code, and one of the keys was lost

Found by a review.

**How it showed.** Both printed a code, each of another key, and the folder had one.

**Cause.** The command looked, and then wrote by a rename that replaces.

**Fix.** It looks and writes under the wallet's lock, which pending files and remembered numbers now share.

**Test.** `WalletTest`, with two threads. The review's own test failed before the fix.

**Cost.** None.
