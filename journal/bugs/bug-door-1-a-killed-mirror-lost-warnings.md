# door-1: A killed mirror lost the warning that keys had changed

**Found by** a tester of the mirror, on real nodes. While the mirror was down, a key was added to an account, paid, and removed itself. The payment's webhook came, and no warning.

**Cause.** The notice came from comparing a hash of the account's access with that of the last read. Changes that cancel out leave the same hash, and a first read has none to compare.

**Fix.** Each done entry that changes an account's keys or board, or votes to, spoils the stored hash in the transaction that moves the cursor. The next read then warns, whatever it finds. The notice still waits for that read, since it says whether the account is locked. The comparison stays for delays that end, which have no entry.
The event now has the feed's position and not the read's, so a rescue no longer voids a change that stands.

**Left.** An account's own mirror has a filtered feed, which lacks other people's votes on it. A guardian's vote that is made and withdrawn while it is down is not told. No key changes by that.

**Test.** `MirrorNoticesTest.warnsOfAKeyThatCameAndLeftWhileItWasDown` fails without the fix. The tester's script passes.

**Since (n-79).** What is left still stands, and `MirrorNoticesTest.anAccountsMirrorWarnsOfAGuardiansVote…` is expected to fail. The vote is on no line of the ward's, so nothing proves a feed of such votes complete, and today's
libraries refuse an entry that their filter does not admit. A fix needs a line for the ward, which changes what every node computes. It was not tried.
