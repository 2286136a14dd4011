# history-2: an archive with a gap stops for good if all disks are replaced while it is away. Open

Found by a tester. Its root is history-1, as is archive-1's.

**How it shows.** An archive had attested to a thousand blocks past a vote to release. It was stopped, a member enrolled, and each disk was replaced in turn. Restarted, it got no further.

**Cause.** After a gap the archive asks the nodes for the chain of each account that has had no line since: a dormant one, and every new one. That needs lines which a node on a new disk lacks.

**Tests.** The two `ReleaseVoteTest.anArchiveWithAGapGoesOnAfterNewDisks...` are expected to fail.
