# 146. Slack instead of a cliff

[145](145-each-action-once.md) stopped retries from multiplying the load. Three more loops turned a small shortage into a large one. All were
changed in `caa9f31`, and **no run isolates any one of them**; [147](147-three-hundred-machines-again.md) has what they did together.

## Which signatures to check first

A node that is short of time vouches late, so others step in, so they are short of time too ([092](092-who-checks-which-signature.md)).

| Order of checks | A busy node then |
|---|---|
| as they arrive (until `70e42ae`) | is late with all of its vouches |
| newest first (`70e42ae`) | vouches in time for a random part, its own duty and its precautions alike |
| **nearest creator on the ring first** | vouches in time for a stretch of the ring, and every node's stretch is another |

With the last, every event gets its vouchers as long as the stretches average a third, however unequal the processors. The deciding vouch now
calls off a check at any time, also after the event is ordered, and the checking threads are truly niced; Java's priority had done nothing.
At 300 nodes the median node spent 0.63 core on others' signatures, against 1.1 to 1.7 in the runs that collapsed.

## A pace that follows the processor

About 0.8 core of a node's work at 300 follows the number of events. A slower pace for good was the other option: the simulator's p99 goes from
877 ms at 107 ms an event to 1,694 at 200 (`--peak-seconds 4 --set eventMillis=200 --set stragglerMillis=0`, with shares waiting for events).
So `Tempo` slows a node only while it is over 75% busy, and to 200 ms at most. We guessed that most real nodes would sit at 200. They did not:
the network made 2,600 events a second at the peak, against 2,750 before it. It fell to 1,800 for the first seconds of the pay run, and came back.

## Braking a pay run

300 treasuries each double their window until something is refused, and nothing was until a queue was a second long. So on 100 machines
everyone else's p99 was 3.6 s.

| Option | |
|---|---|
| Serve bulk last | Not built. Its actions would time out, and come back through four other nodes that cannot tell that they are bulk. |
| Refuse all bulk when the processor is busy | Not built. At the peak 30% of all actions are treasuries', and they do not slow down. |
| **Refuse a few, at random, from 44,000 actions a second** | One refusal halves a window and costs one retry. At most 2% are refused, so a false alarm does little harm. |

At 300 nodes the network then ran at up to 50,000 a second, all were paid in 64.8 s, and the others' p99 was 1,417 ms. The threshold is a
constant, chosen for this target. Weaker machines have only the second signal, a queue's age. A client that calls everything a repeat gets
round the brake, though not round the queues' limits.
