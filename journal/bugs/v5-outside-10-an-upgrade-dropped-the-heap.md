# A package's upgrade dropped the heap's setting

**Found** at 76a84ced6 by a model that tested the package. The guide said to add `-Xmx3g` in the unit file, and the next package replaced that file without a word.

**Cause.** The unit had no place for an operator's options but itself.

**Fix.** It reads `/etc/default/commons`, which no package owns, and the guide says to set `JDK_JAVA_OPTIONS` there. Java adds that to the unit's tuned options. A drop-in that sets `COMMONS_JAVA_OPTIONS` would replace them, and a new variable would need code.

**Test.** `.ci/package` checks the installed unit. The find's script now passes, by the guide's text alone. systemd was not run.
