# 095. Overload: refuse early, and at random

**The problem.** A client that is refused sends the same bytes to four nodes every 2 s. The node checked each signature
before its replica refused the action. Worse, the nodes' limits open and shut together, so what they did take they all took,
and most of what was ordered was copies.

**The choice** (`api.Turnstile`). While the replica refuses anything, the share of arrivals that the API lets through falls by
a tenth every 100 ms, and afterwards it grows by 7%. The rest are refused before their signatures are checked. The draw is
random, so the four nodes seldom take the same action. It refuses nothing unless the replica has just done so.

**Measured** with a limit that other work on the machine cannot move: four nodes with `--node-setting uplink-megabits=4`, which
carry about 2,400 actions a second, were offered 6,000 for 30 s (`peak.json --rate-factor 0.15 --member-factor 0.02`, giving up
after 6 s). One run each, side by side, at a load of about 100; both kept every promise.

| | Receipted a second | Intake's cores |
|---|---|---|
| without (its free allowance made endless) | 516 | 0.18 |
| with | 1,086 | 0.10 |

That is twice as much, and still under half of what the links carry. The first 1,000 arrivals a second always pass, which at
this scale is more than a node can carry, so many copies remained.
