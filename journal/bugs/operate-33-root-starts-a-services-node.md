# operate-33: root could still lock a service out, by starting its node once or giving it new keys

Found by a tester. Twins: operate-28 and operate-31.

**How it showed.** The manual has the node started once with `--restored`, and new keys made with `coop init`. Run by root for a service, both left files that the service's user could not use.

**Cause.** Only `rescue` and `audit` compared the users.

**Fix.** So do `node`, and the `coop` commands where there is a node's folder already.

**Test.** `RescuePlansTest.norByStartingTheNodeOrGivingItNewKeys`, which was seen to fail without the fix. Only root can run it.

**The first cases again,** on real processes. Root's `node --restored` and `coop init` were refused, and named the user. After the first the service served, and after the second it did once that user had made the keys.

**Cost.** Root cannot run a node in another user's folder.
