# 780: Three hundred real nodes again

## The first run

**The questions,** written before the run.

1. Do the two mends of [691](691-version-2-on-three-hundred-real-nodes.md) end the collapse of `crashes.json`, and what stands behind them? The simulator showed neither cause.
2. Why is the wait 725 / 1,344 ms even at 8,000 actions a second? Repeats spoilt the stages' figures. They are now left out of the sample.

One machine cannot say: the collapse has shown only among 300 real nodes, which take some 700 cores. One run answers both: `crashes.json` with 40 s more of healthy peak before its first fault, on 150 machines.
