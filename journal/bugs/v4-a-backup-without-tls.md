# The manual's backup did not restore a node with TLS

**Found by** a tester who followed the manual. Its list of files lacked the certificate and its key. The restored node then said "File does not contain valid certificates" of a file that was absent.

**Options.** Backing up all of `node/` but the data would bring back `*.signed` and `ran-here`, which must never be restored. I first took every `.pem` file, and the test, whose key is `tls.key`, failed.

**Fix.** `back_up` takes the two files that `node.conf` names. A node says that such a file is missing, or that its user may not read it.

**Test.** `DeploymentTest.theManualsBackupHasAllThatANodeNeeds` runs the manual's own lines, and starts the node from the outcome. It was seen to fail. One of four real nodes also came back that way.
