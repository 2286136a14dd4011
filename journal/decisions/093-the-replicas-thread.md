# 093. The replica's one thread

**The problem.** At 2,300 events a second the replica's thread used 0.54 core on a crowded machine. The peak brings 2,800, and
some processors are half as fast. No more cores can help a single thread, so this was the nearest wall. Of its samples in Java,
44% were `Hashgraph.add`, 16% completing sketches, and 21% `Replica.tick`, which ran after nearly every message. Each event's
signature, some 40 µs of native code, came on top.

**What was done** (`e1589b3`).

- An event that its creator pushes has its signature checked on the links' thread, which knows the key from TLS. The sketch
  remembers the key that it passed under, and the `Intake` still compares that with the roster's. Relayed events are checked as
  before, after the test for copies.
- While inputs keep coming the replica gathers them for a millisecond. That bounds ticks and wake-ups at 1,000 a second, and
  adds half a millisecond to each hop on average.

These two were not timed apart, and the figure after them (0.38 core on the same crowded machine, at half the peak's
actions) is from another run under another load. BENCHMARKS.md has the quiet one.

**Not done.** Adding up a certificate takes about 6 ms of this thread, 3.5 times a second; moving it would need another
answer-and-wait in the `Chain` for 2% of a core. `Hashgraph.add` walks an event's parents three times, which might be one.
