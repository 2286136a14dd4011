# 881: The promises on the last code

The runs of [890](890-the-promises-that-were-left.md) were repeated at `d7f7c67d`, with fresh seeds. All thirteen ran side by side on 32 cores, at a load of up to 180, so no time here is a measurement.

| Run, on real processes | Verdict |
|---|---|
| `worst-third` on 16 nodes: 9,325 actions, 19 faults | All 35 rows kept |
| `mixed-third` on 16 nodes, with changes of keys: 6,261 actions, 14 epochs | All 25 kept |
| False forecasts; full disks; fork bombs; damaged files; a silent archive; late disks with a mirror. Four nodes each | All kept |
| `scale.js` at 8,000 a second | All 8 kept. A node that had missed a million actions was back in 12 s |
| The move of a running network, and of a killed one | Nothing lost. The first paused for 11.4 s |
| Replies, feeds and a rollback, seed 2716940588 | **The checker crashed.** Mended, it found all 32 rows kept in the same record |
| Rights on a private network, seed 2716940576 | 33 kept, and **one failed** |

The checker of feeds numbered posts without the envelopes of sealed references, which take numbers too.

**The failure stands, and the run was not repeated.** The trial of closed spaces needs a post while its guest is in, and one while the guest is out. The guest came or went every 6 to 12 s, and the author finished only two posts, after about 44 and 24 s.
Both fell while the guest was out, and rightly could not be read. So nothing leaked, but the run did not show that a member can read. Why a post took so long is not known.
Each removal makes the author hand out a new key first, so a post may starve while members change faster than that can be done.
