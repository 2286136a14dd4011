# 300 real machines did not hold the peak at first

[147](147-three-hundred-machines-again.md) has the runs that did.

**Expected.** The simulator gives p99 0.88 s, and one real node among 299 played ones used 3.09 of its 4 cores. The real
machines also pay up to 0.8 core for their tunnels, so there was no slack, and that showed.

| Run | Changes | At the peak |
|---|---|---|
| 1, `05539ec` | none: ZGC, an event every 107 ms | Collapse. Idle time about 3%. The collector took 0.66 core, signatures 1.14. One node's replica thread was wholly busy with 29,000 orphans and never took in the blocks that would have freed them. |
| 2, `7b4dc5d` | G1 with a fixed heap; 140 ms; vouches counted in flat arrays (the list search was a fifth of the replica's thread); a limit on the time spent on gaps | Collapse. The collector left the top of the list, but signatures took 1.1 to 1.7 cores: nodes were checking about 65% of all items, not 40%. |
| 3 | A busy node checks the newest events first, at low priority, and drops a check once others have vouched; shares travel with events | Collapse. In 20 s the graph carried 1.7 million items to apply 620,000 actions, and rounds fell to one a second. |
| 4 | none; half the rate | Held. |

The code of run 3 holds the whole peak on 100 of the same machines, with p99 1.0 s on 1.4 cores: there, every node has time to vouch.

**Bottlenecks, in the order met:** the collector; vouches that come late from busy nodes, which makes more nodes check and
so makes them busier; then copies. A client with no receipt after 2 s sends its action to four nodes at once, none of them
has seen the others' copies yet, and each copy is uploaded 299 times and checked 110 times. So a network that is a little
too slow is soon offered three times the load, and does not recover.

The test network made it worse, by an amount not known. Above 256 machines it kept losing links: 7, 2, 13 and 2 nodes were
cut off from most others at the start of the four runs, and their members' retries were there from the first second.

**Wrong guess:** that shedding late checks (run 3) would be enough. It is kept, but no run
isolates what it gains, and it brought a leak (`480fa08`) that may have made run 3 worse.

**The same spiral shows on 100 machines under `crashes.json`.** With 33 down, they kept up, at p99 3.9 s. Twenty seconds after
the restart they fell behind, and 5.6 million actions drew 50 million retries. Every promise held. The nodes that came back
fetched 1.7 GB and took 145 s to serve, so catching up through the links that carry the peak is the first suspect.

**To try next**, in this order:

1. Merge copies before they reach the graph. A node that is not a member's home could hand the action to a carrier chosen
   by its tag, so that all four copies meet at one node. It costs retries one hop.
2. Let the pace follow the processor: fewer, larger events when the replica falls behind.
3. Have the final check give up on an unreachable machine; it is the likely reason that run 4 has no verdict.
