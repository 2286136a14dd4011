# Harder seeds

**The problem.** A seed had liars or lost disks, never both. Every lie ended before the run demanded progress. No seed had the depth that 300 nodes run with, no link's queue
had a limit, and no member did anything worse than to resubmit or to spend twice.

**What was added,** in `RandomHardships`:

| | Chance | |
|---|---|---|
| liars beside lost disks | 70% of the seeds that lose disks and have 7 nodes or more | Together they stay under a third. Among four nodes there is no room for both. |
| liars that never reform | 40% | Each gang's last lie goes on while the run demands a receipt from every honest node. |
| the rules of 300 nodes | 25% | A depth of 8, coin period 10. |
| queue limits | 50% for good, 30% for a while | For good: 1 to 8 MiB a link. For a while: 0.5 to 128 KiB, which even a light load fills. A limit that is tiny for good would be a network that cannot work, not a fault. |
| hostile members | 30% | Five abuses, through the entry node's admission or past it. |
| machines out of step | 50% | Speeds up to 8 to 1, pauses, scattered starts, clocks off by up to 2 s. |

**Old seeds.** Drawing these from a seed's own dice would have changed every plan, and `FailedSeedsTest` would have gone on passing without testing what it is named for. They have dice of
their own, and that test runs `RandomPlan.basic`, which leaves them out.

**Result on the replica as it was.** `./commons sim --seeds 2000`, and `--first-seed 10001 --seeds 3000` once noise was drawn too: none failed. That was a surprise, so tests now show that the hardships happen: links overflow
in the first 48 seeds, and hostile members' actions are carried. The load is at most a few hundred actions a second, so these seeds say nothing about quotas or queues at the peak.

**On the replica with one fetcher,** two of the first 2,000 failed.

- Seed 87 stood still for ever, with a forker that never reforms. The forker was first to need and to send an honest event, so only the forker was listed to pay for the fork beneath it. Honest
  creators came to need that event too, but a new sponsor was passed down only together with a new holder, and they were known as holders already. A new sponsor is now news by itself.
  `EventBufferTest` has the five events, since the seed's run will shift.
- Seed 1582 was the check's fault. An event left the send queue after its epoch had ended, and `Conduct` read its creator's number by the new roster, so took another's event for the node's own.
  It now reads it by the event's epoch, and so also checks own events that leave that late.

After that, seeds 1 to 2,000 and 20,001 to 24,000 passed.
