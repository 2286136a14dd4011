# A damaged cache stopped every start

**Found by** overwriting eight bytes of `dist/cache/command.aot`, at eight places in turn.

**How it showed.** With the damage a megabyte from the file's end, each command ended with "Unable to use AOT cache". A node has a cache
of the same kind. At two places in the first 4 kB the JVM used the damaged file.

**Cause.** The launcher left the check to `-XX:+VerifySharedSpaces`. That passes over a cache whose classes are damaged, but ends the process at
damage in a later part, and does not cover all of the file.

**Fix.** The build stores each cache's `cksum`, and the launcher offers the JVM only a cache that still has it. That takes 7 ms for 40 MB.
`./commons build` makes a damaged cache anew.

**Test.** `.ci/release` damages four places, where it had one. Those in the first 4 kB and near the end are the ones that failed by hand.
