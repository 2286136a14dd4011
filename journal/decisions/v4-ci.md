# CI from one queue

**The problem.** `.ci/run` had grown from the 20 minutes of [585](585-ci-side-by-side.md) to 36 on 32 cores, for an estimated 600 processor-minutes. Five fixed lanes waited for their own first stages, which starved at the lowest priority. `VisitorsTest` ran alone at the end, and 136 classes that the list of slow ones did not know started last. On four cores `./commons test` was estimated at one to two hours.

All figures are real, from single runs on a machine that other work crowded (a load of 40 to 270). So they are processor time.
One later run had the 32 cores nearly to itself, and took **20 minutes 20 seconds, for 546 processor-minutes,** with version 4's tests and the mutants' controls. That misses the aim of 18. The cores were 96% busy when sampled, so only less work can shorten it. `times.txt` still comes from the crowded run.

## What each change gains

| Change | Sample | Before | After |
|---|---|---|---|
| Error Prone looks for no warnings, which failed nothing and were not printed, and Maven has the quick compiler | Compiling, static checks and formatter | 660 s | 230 s, of which the tests wait for 65 |
| The tests set up only the subcommand that they run, as the real command does | Five classes of `cli`, quick compiler | 231 s | 109 s |
| | `SlipsTest`, full compiler | 112 s | 67 s |
| Short classes share a JVM | The same five | 109 s | 61 s |
| The quick compiler | The same five, in one JVM | 89 s | 61 s |
| | One browser test | 143 s | 110 s |
| The browser tests' nodes get 1,000 MB, not 1,024, and so do not warm up for a peak | The same test | 110 s | 66 s |
| Mutants have no control runs where the same run tests their classes | | 146 JVMs | none; not timed, and taken back |
| `VisitorsTest` starts first, on four cores that no other job uses | | about 240 s at the end | 165 s beside the rest |

The subcommands and the warm-up were found by profiling, and gain more than anything that was planned. Half of `SlipsTest`'s samples were in picocli, and a fifth in the vectors' self-test and the rehearsal.

**A wrong guess: the quick compiler for every class with real nodes.** Nine sampled classes had gained 39%. Long ones gain little or nothing, and seem to take longer, which eats into their limits:

| Processor seconds, and seconds | Full | Quick |
|---|---|---|
| `FalseNodeTest` | 54, 39 | 39, 38 |
| `PollCommandsTest` | 81, 55 | 66, 72 |
| `SlipsTest` | 112, 92 | 110, 145 |
| `ClosedSpacesTest` | 188, 148 | 195, 244 |
| `FoundersLostTest` | 221, 93 | 201, 181 |

So it is kept for classes under 60 processor-seconds. Load tests, and classes that measure or change their whole process, keep the full compiler and a JVM of their own.

## The queue

| Option | |
|---|---|
| Lanes, in a better order | They go stale with each new test. |
| Cores set aside for each job | They stand idle while nodes wait. Kept only for `VisitorsTest`. |
| Start jobs by the measured load | No two runs would be alike. Not built. |
| **Recorded costs, and two limits** | Jobs with real nodes count for their mean use and half a core more, up to 95% of the cores. Jobs that compute are niced, and fill up to 120%. Memory is counted for both. |

## No check was lost

The first whole run, at `6ed42515`, shared the machine about evenly with other work, and was ended after 43 minutes. The browser tests' nodes still warmed up.

| Stage | Before | In that run | Processor-minutes |
|---|---|---|---|
| Set-up, static checks | One Maven | Five jobs. A planted null, an ignored result and a badly formatted file each fail them | 4 |
| Scripts, links | Two commands | The same | 0 |
| Java tests | A JVM for each class | 139 JVMs, 3,669 tests | 238 |
| Mutants | 183 | 183 | 44 |
| Web | Six commands | The same, in four jobs; 126 browser tests | 110 |
| Examples, outside | Two commands | The same | 9 |
| Release | One command | The same; it failed early, and passed by itself once mended | 10 |
| Seeds | 1,000 | 1,000 | 21 |
| Scenarios, twice | All | The same; ended with no failure, a few scenarios short | 57 |
| 300 nodes | Two runs | Two jobs | 26 |

That is about 480 processor-minutes once the browser's gain is counted, or 15 minutes on 32 cores if perfectly packed. `times.txt` comes from that run, with the times of real nodes up to halved for the crowding.

A split class loses nothing, since its last part runs whatever the others do not name. In JUnit's dry run of a later commit, the 130 jobs found 2,174 plain tests and 564 classes and parameterized tests, exactly as a scan of all modules does.

For a while a mutant's control was its whole class in the same run, so a test that fails only when it runs alone would have been taken for a catch. The [second reading](v4-first-check-of-the-promises.md) brought the controls back.

## What that run found

- **`Version1NetworksTest` failed now and then** ([tests-2](../bugs/bug-tests-2-a-failure-without-its-cause.md) may have been this). It waited until some node had a new block, and then read from nodes 0 and 3 alone. A node that had only the fixture's blocks rightly made the read fail as outdated, in two cases of nine. It now waits at the node that it reads. Another case used up its 180 s on a third of a core, and took 100 s on a less crowded one.
- **The mutant `space-salt-never-stirred` survived.** Its test ran only versions 1 and 2, whose rules had just been frozen. It now runs version 4 too.
- **`.ci/release` failed without a word,** on the version that it expects. It now names the line.
- No other test failed by its timing. `RescuedArchiveTest`, which once had, passed.

## What a crowded run found after countersigning and schedules

One run at `2d5ab7fe` had about half of the 32 cores, at a load of up to 280, and took 41 minutes. The entries that `times.txt` lacked come from it. No failure was a wrong answer.

| Check | Cause | Change |
|---|---|---|
| `VisitorsTest`, one case of `RecoveryTest`, `release` | They reached their limits of 600, 240 and 600 s. Other work ran on the cores that were set aside. With more room, and still crowded, they took 169, 122 and about 300 s (real, one run each). | None. |
| Four cases of `RescuePlansTest` | Their fixture stopped its nodes in turn, and left the first 18 blocks behind. The log did not show the best disk's height, but the refusals are those of a node beyond the 64 blocks of an offer. | The nodes stop together. A post that takes over 64 blocks would still fail it. |
| `LongLivesTest`, `FuzzTargetsTest` | They demand every kind of action and of piece, and lacked the new ones. | They now draw them, and the books count held credits. |
| `ForgedCertificatesTest` | It needed the lot to fall on the liar within six seconds. | Only the liar names its epoch until it has answered. Its mutant is still caught. |
| `FoundingTest`, `RandomSeedsTest` | They looked for words that are not printed. | The right words. |

A silent peer gets a long block's time to answer `AskEpochs`, since both share one line in `Downloader`. That costs a returning node about a second more for the first try (simulated), and is left as it is.

A later crowded run found two more. `.ci/release` went on waiting after its time limit, since its trap did not exit. And `FalseCongestionTest` no longer failed without the floor of what peers may pull, for a reason that was not found.
It stays as it is. `ServeQuotaTest` now checks that floor directly, and was seen to catch its mutant. Whether the floor still earns its place in a network is open.

`.ci/release` also reached its 600 s in a whole run with nothing else on the machine, three commands before the manual's end. That run was a fifth slower throughout. The limit stays, and its commands now get the priority of the other checks' nodes where that is allowed.
