# archive-4: one lying archive spent a node's whole ration for archives

Found by a tester. It is the rest of storage-11 and door-10.

**How it showed.** One archive of two gave a well-formed catalogue of 7.6 MB that listed no lines. Nodes then answered questions about the past with `outcome-unknown`, or not for over 5 s, though the other archive had everything.

**Cause.** To lack something is no offence, so the liar stayed first for half of all questions. Each took 1.5 s of the one ration that all archives share.

**Fix.** A node notes what each archive has lately cost it, in bytes and in time, and asks the cheapest first. That needs no proof of a lie, so no client can get an honest archive shunned by asking for what it lacks.

**Test.** `HostileArchiveUseTest.anArchiveThatSendsMuchAndGivesNothingIsAskedAfterTheOthers`, which was seen to fail before.

**What is left.** A liar is first whenever it has cost less than the others. So on a busy node it can still use as much of the ration as an honest archive, in bursts of up to 5 s. It is also asked for whatever no other archive has.

**Rerun.** `--seed 41357 --nodes 4 --seconds 40 --rate 120 --trial wasteful-archive,posts,recall` keeps every promise. The recall took 28 s, for 83 to 106 s before, and 6 s with no liar.

**Cost.** A near archive gets more of the questions than a far one.
