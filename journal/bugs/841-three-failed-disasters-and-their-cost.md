# 841: Three failed disasters, and what a disaster costs

Three fresh seeds failed at `836434b9`. None lost a block or gave a wrong answer. All three still failed just before these changes, and pass with them.

| Seed | Cause | Change |
|---|---|---|
| 810093 | **A bug.** A start that could not open its lock file stayed in the process's own list of locks. A node on a disk without inodes, which tries again by itself, then said that another node was running | Mended, with a case in `DataFolderTest` that was seen to fail |
| 810143 | The simulated operators changed the planner after every refusal, even one that only asked for a file to be put aside. Only one of eight could plan, six files had to go, and they have 24 tries | They keep the planner then, as the message says. The 24 stay, and it takes 12 |
| 810088 | Each disaster spares one ledger that held everything when all last served. This one had since fallen behind on a full disk and taken a snapshot, and was struck before it had the lines that it skipped. The only other copy was on a node that stayed down | If the spared ledger is filling in, one whole ledger is spared too. In exchange, every node that is back must now have the lines of all unreleased blocks, which was not checked |

**The third is also a real limit.** The blocks were there, so the lines could have been computed again. But that needs each account's chain before the gap, and a snapshot overwrites it.
Saving those chains would add some 100 MB of writes to every snapshot, by arithmetic, and would not help an empty disk. Searching old lines for them has no bound for a dormant account.
Within the fault bound an honest node that ran those blocks has their lines. So neither was built, and such nodes serve, and say `filling in`.

## The cost

After [754](../decisions/754-a-second-reading-and-cheaper-disasters.md), pairings were still over half of a run's samples: in starts, rescues and clients, which its cache did not reach, and once for each ticket.
`SignatureMemo` replaces that cache. It lies under all verifying, and knows only what this run has signed or added up, so it cannot change a verdict.

| Seeds 1 to 24, on one thread of a busy machine, one run of each | Processor-seconds, compiling included |
|---|---|
| Before | 270 |
| After, with the same counts of all that happened | 149 |

That is less than the threefold that the profile promised. What is left is flat, but for making signatures. Stand-ins for those would leave the real checks of certificates out of starts and rescues, which these runs exist for.
