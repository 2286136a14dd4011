# Archives

**The problem.** A node filled 1 TB in 16 days of normal load, and nobody had to keep what it pruned. [ARCHIVES.md](../../docs/OPERATING.md#archives) has what was built.

## Choices

None of these was built both ways; the numbers are arithmetic unless a command is given.

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| How an archive gets its data | As a client, by requests that anyone may make | A node with `history = all` that exports | It trusts no node, needs no state and no seat, and fills a gap through any node, which reads the other archives. |
| Blocks in an object | 64, after an index | One; or so many bytes | One each is 200 million objects a year, most of them tiny when idle. A fixed count gives a height's object by division, with no catalogue. |
| Posts in an object | One page | 16 or 64 pages | Every erasure writes an object again: 65 KB, not 1 to 4 MB. It costs 325 million objects a year. |
| What a page's object holds | A node's whole answer, with its proof | The posts alone | An audit then needs no node, and "erased" is proved. It adds 2%. |
| Removing an erased text | Fetch the page anew | Blank it in place | It is the same step as mending a damaged page, and brings the new proof. |
| How nodes read | HTTP ranges at a listed address | The S3 client in every node | A folder, a bucket and a web server all look alike, and nodes need no credentials. |
| With too few archives | Nothing is released; a vote can release all so far | A standing "drop anyway" | A block without positions may not change the state, and losing history should be decided each time. |

**The roots of the pages had to go too.** Memory held 128 bytes for every page of posts: 114 MB a day at normal load, so the heap would have lasted about as long as the disk had.
Now a node keeps one root for each 1,024 pages that it has dropped, and the archive has the rest. The state's summary says how many such volumes are released, so a peer cannot lie about what a snapshot leaves out.

**A node serves as few as eight snapshots**, where it served 64. Those 64 kept 1.2 GB of blocks, whatever `history` said.

## Sizes

`./commons bench workloads/long-run.json --nodes 4 --member-factor 0.1 --state-gb 0.1 --keep-mb 200 --rate-factor 0.75`, stopped after six minutes because the machine was overloaded by other work.
At about 4.5 million actions an archive's folder had 551 MB of blocks and, for 7,632 pages, 499 MB of posts: about 122 bytes an action and 255 a post.

**The disk stops growing.** `DiskBenchmark` gives one real ledger the 18 million actions of `long-run.json`, without a network, with `history = 200 MB`:

| Phase | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| MB at its end | 1,020 | 1,074 | 1,184 | 1,091 | 1,067 | 1,143 |
| Its mean | 627 | 1,077 | 1,089 | 1,103 | 1,097 | 1,107 |

Within a phase it swings between 970 and 1,390 as RocksDB compacts, so two single readings can differ by more than the 15% that was asked. Of the 1,100 MB, 600 are the blocks, posts and lines that were asked for.

## What went wrong

- One listed archive could have had every node hold eight answers of the greatest length, by lying in a segment's index. Long reads now go one at a time.
- That fix lowered the length up to which an object is read whole, and so cut off an archive's own 8 MB parts of lines. No test had an object that long; the benchmark found it within three minutes.
- Only four kinds of exception counted against an archive, and junk can cause others.
- An archive asked for the newest height without looking at the answer's age, so a lying first node could have held it back for ever.
- S3Proxy as a test's dependency raised the version of a shipped library. It has a project file of its own, and its test is tagged `long`.

## Checked

`./commons sim --first-seed 19000000 --seeds 1500` at `f8a1ad6a` kept every promise. In 273 of those seeds nodes dropped blocks, and in 319 posts.

`./commons bench workloads/long-run.json --nodes 4 --member-factor 0.1 --state-gb 0.1 --keep-mb 20 --rate-factor 0.15 --node-setting snapshot-blocks=128`, just before `ffe529e5`, kept P1 to P8 and gave up none of 2.7 million actions.
That is too few to fill RocksDB's own buffers early, so it says little of the disk. Two runs of seven nodes at half the rate were stopped: the first on the cut-off parts above, the second when other work
took the machine's load to 120 and the nodes fell behind.
