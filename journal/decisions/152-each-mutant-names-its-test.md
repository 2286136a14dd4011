# Each planted bug names its test

`lab/mutants/run` asked only that some test of the module failed. That was slow, so it was seldom run, and it could not show that a
named case fails without its own defence. Each patch now names its test, and CI checks that all still apply.

Naming them showed five tests that did not guard what they seemed to.

| Bug | The test that let it pass | Why | Now |
|---|---|---|---|
| a ghost is awaited for ever | case 3, by a random liar | node 0 mostly waited for the ghost too, so nobody named the event. Of 24 variants, 1 met the race; holding back shares did not help | `GhostParentTest` places one ghost just below node 0's floor |
| a node stops after the last block | case 6, by a liar that is private throughout | probably because its events are by then relayed unasked | `PrivateWitnessTest` turns private in the last round: 13 of 20 such runs stall with the bug |
| signing one round after a lost disk | case 2, at three moments | the bug shows only if the node was in the highest round: at 3 of 16 moments tried | 16 moments across a round |
| events have no budget | floods of orphans, the fork bomb | other limits stop those as well | a sound chain made too fast: 1,236 events refused in 15 s, and 5 with the bug |
| the ledger is never synced | `FaultsTest`, all losing power | not looked into; probably its event log still held everything | `VolatileDiskTest`, which already caught it |

A sixth went blind within the hour: when the standard depth fell from 50 to 24, the events of case 10 came back below the floor. That
test now sets its own depth. So run all the bugs after any change of timing, and not only `--check`.

Cases 5 and 8, and the parentless event of case 10, had tests but no planted bug. They have one each now.
