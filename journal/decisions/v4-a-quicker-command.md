# Where a command's seconds go

The aim is a third of 876a4b42's processor time for `balance` and `pay`, and a quarter for `--version`.

`balance` cost more than `pay`, which signs and waits. It is a second name of `account`, and the shortcut that sets up only the named
subcommand knew first names alone, so picocli built all of them. So it did for `--version`. Both are mended.

Processor seconds, medians of three, against four real nodes on a crowded machine. The rows are from two sittings, given apart.

| | `--version` | `balance` | `pay` |
|---|---|---|---|
| 876a4b42 | 3.59; 4.16 | 5.65; 5.81 | about 3.2; 4.03 |
| **Only the named subcommand (kept)** | 0.91; 0.95 | 2.71; 2.88 | about 3.1; 4.04 |
| That, with the quick compiler alone and the serial collector | 0.56 | 1.48 | about 1.6 |
| That, but with both compilers at higher thresholds | 0.53 | 1.65 | about 1.9, and a longer wait |
| An AOT cache from one `pay`, both compilers, the serial collector (second sitting) | 1.45 | 2.16 | about 2.8 |
| That cache with the quick compiler alone (second sitting) | 0.96 | 1.42 | about 1.6 |

Some of the payments were refused as repeats after reading the account, so that column is rough.

**No option of the JVM was kept at first;** [both are now](v4-a-quick-start.md). The quick compiler alone would meet the aim for `balance`, but the same commands read sheets of
10,000 rows and verify long statements, and that was not timed under it. Higher thresholds keep the full compiler, but lengthened
the wait by a tenth. I had expected most from the cache. It takes 8 s to make and 37 MB, needs a running network to train on, and leaves out
picocli, whose classes are too old for it. It belongs with the node's own cache, from one training run.
