# 402. Near peers repair a lost packet

**The problem.** At 300 nodes the peak had p99 1,160 against an aim of 1,000, and with a third down a round took twice as long.
[381](381-a-beat-without-a-clock.md) blamed the collector's pauses. That was a guess, and wrong.

All figures are simulated, with the fixed client and one seed: `sim --scenario NAME --nodes 300 --peak-seconds 10` (20 where marked), p50 / p99 in ms.
Between runs of nearly the same code, p50 moves by 15 at the peak and by 100 with a third faulty. The options are behind switches in `45a642da` to `bc48f67c`, and in the three commits before `00904490`.

| `third-down` | p50 |
|---|---|
| as it was | 1,745 |
| with no pauses | 1,704 |
| with no packet loss | 1,188 |
| with neither | 1,114 |

Then I printed when each event was made, and when each node admitted it. A node takes in 300 events of two segments in each step, so at 0.1% nearly half of the nodes lose one.
Nothing shows that until the next step's events name it, and then all of those wait for the pull. So loss was also what made a tenth of the nodes late in a healthy network.

## The repair

| Option | `peak`, at a beat of 108 ms | Mbit/s | `third-down`, p50 |
|---|---|---|---|
| none; asking for the last few events when a step is overdue (the beat was 120) | 840 / 1,163 | 57 | 1,745 |
| none, and no loss: the bound | 733 / 918 | 58 | 1,188 |
| a node announces its tips to two near peers, who pull what they lack (`df48234d`) | 766 / 1,090 | 58 | 1,466 |
| it tells one near peer what has come, who sends up to 16 that it has had for 8 ms | 737 / 1,020 | 64 | 1,278 |
| the same, but what it has had for 20 ms | 758 / 1,098 | 62 | 1,401 |
| **the same at 8 ms, and nothing if more than a few are lacking**, with the rule below (20 s) | **745 / 938** | 62 | **1,253** |

Pulling sends no copy in vain, but passes through four queues, and the queues are longest just when a step's events come. Pushing passes through two. Nearly all that is pushed is a copy
of an event that was only queueing, which costs a tenth more bytes. A peer that lacks many is queueing for sure, so it is sent none. Parity was not built.

A node sends none in a millisecond in which an event has come, which saves some of those copies. **Real machines are rougher than all this:** see [404](404-three-hundred-real-nodes-again.md).

## Late elections

The p99 is decided by whether one round in a hundred has a late election. The trace showed who split the votes: nodes that made their witness 100 to 130 ms late, just before half of the others' had come to tell them so.

| 20 s, with the repair | p99 | Late elections |
|---|---|---|
| a node goes by the round before if its inputs are queueing | 1,036 | 0.02 |
| **it does so once eleven witnesses have come** | 967 | 0.01 |
| every witness is made (10 s) | 1,245 | 0.21 |

The test for queueing inputs is deleted. A witness is now left out when it is 30% of a round late; 20% and 38% gave the same.

**What failed.** Voters left out a witness that had not come by their first step, so that it would be seen by all or by none (`45a642da`). Late elections went from 3% to 36%, and to over 70% with the stated times used as well.
Many more witnesses are a little late than very late, and the few nodes that step late carry just those to some of the voters.

**The beat** is now 110 ms at 300 nodes. 100 gave 705 / 991, and 120 about 790 / 990. On processors 30% slower, 110, 120 and 130 all give about 900 / 1,280: the processor then sets the pace.

## A slow third

It was slower than a dead third, since the slow nodes still take a third of every upload.

| `slow-third` | Wait | `withhold` |
|---|---|---|
| with the repair | 1,827 / 2,884 | |
| peers that make no events get theirs last | 1,761 / 2,982 | 2,114 / 5,079 |
| and the whole upload is handed to the link only as it falls free (`3fc91ba6`) | 1,499 / 2,490 | 2,949 / 6,881 |
| **only those peers' copies are** | 1,458 / 2,523 | 1,917 / 4,260 |

The last row also forwards only to peers that push their events here. Sending to the nearest first was 8 ms better at the peak, and 200 worse with a third faulty.

## Not built

- **Applying the likely block before the decision.** With applying made free, the peak went from 840 / 1,163 to 774 / 1,073. That is the most that it could gain, and every rule would have to carry an undo.
- **Two elections interleaved, or voting on a round's second events too.** Those events have one step to reach everybody, and a few of 300 never do. Nearly every election would be late.
- **A share in place of the last step.** A supermajority that each endorse a deciding set of voters does not decide: the sets may differ, and liars can fork within the difference.
