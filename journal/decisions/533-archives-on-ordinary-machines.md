# 533: archives on ordinary machines

All figures are real, from single runs on a shared machine. Buckets were stand-ins on the loopback, and S3Proxy in `ArchivesTest`. Amazon's own service has not been tried.

## An old post cost its whole page

Seven nodes gave up reads at 600 old posts a second. Each read took a page of 65 KB: 39 MB a second, of the 35 that they may read from archives.

| Option | |
|---|---|
| Cache pages on the node | It would pass a trial whose old posts fit in memory, and do little for 21 TB a year. It would also keep erased texts |
| Store an index with each page | Version 1's archives have none, and a read would take two round trips |
| Have the archive cut out the post and its path | Chosen. Nothing stored changes, and of a plain bucket the node reads the page as before |

A read now takes 510 bytes. `long-run.json`, cut to 90 s at 2,000 actions and 600 old reads a second, on seven nodes and twelve cores:

| The machine's load average at the end | Reads given up, of 198,000 | Their p99 |
|---|---|---|
| 153 | 33,532 | |
| 90 | 84 | 10.3 s |
| 50, with a count of the archives' requests added | 0 | 141 ms |

In the first two, other programs kept the cores busy, and the threads that read archives give way to all others. The largest cost left is the JDK's HTTP client: 0.4 to 2.4 ms of processor time a request, as it warms up.
`HttpURLConnection` took an eighth of that once warm, but has no deadline for a whole answer, which a lying archive makes necessary.

## Buckets

| What happened | Mend | Now |
|---|---|---|
| A write of 10 MB to a bucket that had stopped reading hung for over 420 s | A deadline for each try, by its size; and the SDK's Apache client, which aborts by closing the socket | It is tried again, and ends after 72 s |
| A read of 8 MiB took 33 requests in turn, and failed at 170 ms each | One request, streamed | 2 requests, 0.56 s |
| With `--s3-endpoint`, the profile's region was ignored | It is read | |
| Without `s3:ListBucket` a missing object is refused, and nothing said so | The error and the manual name the right | |
| A public bucket refuses what it lacks, which ended an audit | A reader takes that for absence if the genesis can be read | |

The first mend of the write still hung. The new client asked leave with `Expect: 100-continue`, the stand-in gave none, and each try stalled again. That question is now off.
A writer never takes a refusal for absence, as a reader does: it would write over what it merely cannot read.

## RocksDB

It kept every table file open, and under a limit of 256 files its writes failed at 5.2 GB. It now gets an eighth of the process's limit, and 4,096 at most: 8 GB in 328 files took 112 descriptors. Its own log is cut at 4 MB.
