# operate-22: with TLS, `doctor` never saw its own node, and passed one that had halted

Found by a tester. It is a twin of [operate-14](operate-14-the-doctor-passes-a-halted-node.md).

**How it showed.** It exited with 0, and said "it does not answer" of a halted node and of a healthy one alike.

**The cause.** It called `127.0.0.1`, which no public certificate names, and took silence for a node that is not running.

**The fix.** For its own node it trusts the configured certificate, under any name, and no other. A node that holds its data folder and does not answer fails.

**The tests.** `DeploymentTest.overTls...` and `FoundingTest.theDoctorFailsANodeThatRunsAndIsSilentOrLacksItsFoundingState`. Both fail without the fix.

**The first case again.** On real processes `doctor` fails the halted node.

**The cost.** `doctor` fails a node that is still loading its state, and says that this may be why.
