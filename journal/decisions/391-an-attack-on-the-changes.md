# 391. An attack on the changes since `b8db2d5`

**The problem.** Early counts, draws, a rewritten replica, staged snapshots, rulings, batches, quotas and the beat all came within two hours, each
tested by its author. Somebody who had written none of it read it all, and tried to break it. Timings are from a busy machine.

## Safety: nothing found

| What | Tried |
|---|---|
| Early count, draws | Read against ORDER.md: private witnesses, forked voters and winners, a floor just below the election, a replay in which own events come earlier than they were admitted. An own event counts only once it is synced. No execution was added to those of `HostileNetworkTest` and `DrawTest`. |
| H + 3, and the simulator's P5 | Both speak of the rounds that can be *signed*, which an early count does not change. A certificate of round r still shows that a supermajority had reached r + 1, which is all that opening the next epoch from its start needs. `DoubleSignGuard` has the conditions of the old `Gate` and `Author`, one for one. |
| A staged snapshot | Power lost after each write, and again after each write of the restart, with the snapshot replaced half way. Every post is then compared (`SnapshotTest`). |
| Rulings, batches, quotas, the payments' bucket | Read. What takes no position sets no record and uses no room, so a replay meets what the order met; all else is in the state root. |
| Tables without references, vouches by round, passed-on certificates | Read. |

## Progress and memory: what was found

Each has a test that failed before its mend (`23bd174`, unless said otherwise).

| One or more liars could | Since | Mend |
|---|---|---|
| fill their own room in the buffer, and then replay an honest event that had to wait. Each copy was paid from its creator's budget and dropped, so a node that was needed could take nothing of that creator's for as long as they liked. By sending it in full they could also put out a copy that waited. | before | A sender without room is heard only for an event whose parents are all here. |
| open all the requests that they may, so that their event's parents were asked for one by one. Sponsors were passed down only to the first, so nobody paid for a fork among the others: a stall for ever, like seed 87's. | the rewrite | They are passed down whenever an event begins to wait. |
| name events that do not exist, and hang up. Those were then asked of anyone, filled every honest window, and made honest peers suspects. | the rewrite | What no connected peer holds is a long shot: it takes no room, and is tried ever more seldom. |
| keep 21,582 such requests open, among 300 seats. Each looked for room five times a second, through all the peers: 99,000 looks and 670 ms of the replica's thread a second. The simulator charges nothing for that. | the rewrite | Requests that wait for one peer together look about as often as it has room: 10,000 looks, 60 ms (a throwaway loop round `Fetcher`). |
| answer for blocks with one long one of junk, far ahead. It held the room until its turn, and made every stretch one block long: 1,409 round trips where 94 would do. | before | Only what was asked for is kept, and only checked blocks tell how long blocks are. |
| keep one event waiting for a parent. All the others that had waited for it then stayed in memory after they were dropped, without limit in a stall. | before | They are let go at the next sweep. |

**A wrong guess:** that `Fetcher.tick` could loop for ever. The replica's clock stands still during a tick.

**A needed node that comes back** ([243](243-a-holder-that-does-not-hold.md)). A third of 4, 10 and 31 nodes, at a depth of 40, stopped signing while one node was down for 4 or 22 s. They reached it first with the top of
the graph, and then kept silent, or listed false tips and heights, or answered one pull in eight, or hogged the honest peers, or all of that (a throwaway `Script`, one seed each).
In all 30 runs three more rounds had passed 6 to 11 s after the healing. There is no clock left for them to reset. It was not tried among 300.

## Seed 390211, only partly mended

Of seeds 390000 to 390599 at `9511785` it failed: every node had been told an uplink of 0.7 Mbit/s, long posts filled it, and one node was still not back two minutes after the healing.
Its peers were sending it blocks that it had long passed, with up to 62 requests queued, and one page of a megabyte five times.
The same plan with that node down for 3 s more, under 24 seeds:

| | Not back in time |
|---|---|
| as it was | 15 |
| no new snapshot while a block waits for posts (a throwaway) | 16 |
| **a request replaces its repeats, and what its peer has given up on** | 9 |
| both | 10 |

With the mend that was kept, the seed's own run at that commit still fails. On later commits it takes another course and passes, which shows nothing.
What is left is that the blocks grow about as fast as the peers have bytes to spare, and that a page cannot be called off. It is in KNOWN-FAULTS.md.

Of seeds 391000 to 392999 at `106709e`, two failed. In 392023 a node behind thin uplinks went from snapshot to snapshot for ever. In 391136 a page of 2.05 MB never arrived,
since the plan held every queue to 2.0 MB for good. A real queue has 8 MiB and a page at most 4.3 MB, so that one is the plan's; it was left as it is.

## Tests that had become weaker without failing

- **Nine of the failed seeds no longer had their plans.** One draw had gone from `RandomPlan`, and two had been added to `RandomLies`: "a flood of pulls" had no flood.
  Their faults are again those of `b8db2d5`, to the millisecond, and each test now names one.
- `WithheldSharesTest` no longer caught its mutant, since neighbours now pass certificates on. Its victim now gets none. `NonexistentParentTest` delays them with the shares.
- Neither the simulator nor the check from outside looked at used numbers inside pages. Both now read the page.
- A test's JVM once vanished, probably for want of memory, and the build passed. It now exits on that, which fails the build.
