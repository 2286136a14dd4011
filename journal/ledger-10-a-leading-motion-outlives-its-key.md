# ledger-10: a recovery that already leads goes through, though a guardian has replaced the key that voted

Open. Found by a tester, who attacked the fix of ledger-4.

**How it shows.** A guardian's stolen key and a second guardian vote to hand an account to a thief. The first guardian replaces that key during the delay. If nobody votes again, the thief gets the
account when the delay ends. Any vote ends that: the owner's halt, or the guardian's *withdraw*.

**Cause.** A motion takes effect by the clock and by the ward's record alone, so that a client can prove it. Nothing leads from a guardian's account to its wards.

**What would mend it.** A guardian's account could list the wards on which it has a vote, and have those counted again when a key leaves. That changes the account's record, and must work with all
memory spent, and when the key leaves by the clock. Or a recovery could take effect only by an action after the delay. Counting again at the new key's first action is not enough by itself:
clients would already have been shown that key as the account's. Neither has been built.

**Test.** `FormerTrusteesTest.evenWithoutWithdrawing`, expected to fail.
