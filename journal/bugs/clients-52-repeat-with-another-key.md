# clients-52: a payment that was repeated with another key of the account was made twice

Found by a tester, by reading. Twins: clients-2, clients-3.

**How it showed.** A payment's answer was lost. Its repeat with the account's second key, or after `key rotate`, paid again.

**Cause.** A pending action was matched by the key that signed it.

**Fix.** Payments, enrolments and all else that adds up are matched by the account. Votes and changes of key still go by the key, since each key's means something else. Nodes only refuse an action whose key is gone, so the command asks for its fate, and signs anew once it is proved never to be applied.

**Test.** `RepeatsTest.aPaymentIsMadeOnceThoughAnotherOfTheAccountsKeysRepeatsIt`. It failed before the fix, and is the first case.

**Cost.** A payment that no node took before its key was replaced holds up an equal one until it expires. Two keys of one account in one folder share their repeats.
