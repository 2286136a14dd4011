# `status` called a healthy node dead

**Found by** a tester who acted as an operator. With TLS, and the client's cores busy, five of seven runs printed "does not answer" and hid the proposals. `--timeout 60` did not help.

**Cause.** `status` gave each node 3 s, and those included the command's own first handshake, in a JVM that had just started. `doctor` did the same with 5 s.

**Options.** A longer fixed time only moves the edge, and the connection itself gives up after 5 s. Asking each node until `--timeout` would make every `status` take 30 s while one node is paused.

**Fix.** `NodeProbe`, for both commands. A refusal is believed at once. A silence counts only if the question began after some node had answered, since that shows that the command is ready. Otherwise it is asked again, until the time is up.

**Cost.** A paused node holds `status` up for about 10 s in place of 3, and for the whole `--timeout` if no other answers.

**Test.** `DeploymentTest.aNodeIsNotCalledDeadBecauseTheFirstHandshakeTookLong`, seen to fail. Beside ten busy loops on its one core, against a real node with TLS, 876a4b42 said "does not answer" three times of three, and this release "is serving".
