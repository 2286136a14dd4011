# Skipped blocks filled a voter's link

**Found by** the probes of [300 real nodes](../decisions/v4-where-the-time-goes.md). In `crashes.json` 2% of all actions waited over 2.5 s around the pause of 60, and the wait began to rise 5 s before it.

| Real, medians | Nodes | Received, MB/s | An event's delay, ms | Events pulled a second |
|---|---|---|---|---|
| Fetching a snapshot, seconds 76 to 80 | 52 | 21 | 22 | 12 |
| Fetching what it skipped, seconds 96 to 100 | 35 | 33 | 161 | 659 |
| All others, then | 203 | 5.7 | 42 | 24 |

So some 25 nodes on idle hosts were late for the rounds just when 60 others were paused, and rounds waited for the throttled hosts.

**Cause.** A skipped block was guessed to be 64 KB long, so 32 were asked for at once. Those after the freeze had 4 to 6 MB. They came from 32 peers together, ahead of the gossip.

**Fix.** They are guessed to be as long as any block, and only 2.5 MB or two blocks are under way (`Downloader`). That is a tenth of a second of the link.

**Test.** `FillerTest` saw 32 requests without it, and sees two. **The gain was not measured,** nor how much longer a long absence now takes to fill in. By calculation usual blocks still come at over 10 MB/s.
