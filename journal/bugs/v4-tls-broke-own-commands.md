# Turning on TLS broke the operator's own commands

**Found by** a tester who followed the manual. After the two lines for TLS, `commons status` said "the connection was lost", and nothing said why.

**Cause.** `coop found` saves the node's plain address for the commands, and that copy does not follow `node.conf`.

**Options.** Trying TLS when a plain connection fails would not help: a public certificate does not name 127.0.0.1. Serving both on loopback would be a new way into the node.

**Fix.** An address that is the one of the folder's own node gets TLS if that node's configuration has it, and trusts that node's certificate, as `doctor` already did.
Other certificates are checked as usual, since discovered nodes share the first one's trust. A folder without `node/` cannot know. There the error and the manual now say to connect again with `https://`.

**Test.** `DeploymentTest.theCommandsBesideANodeChangeOverToItsTls`, seen to fail. Four real nodes that were founded by the manual gave the same.
