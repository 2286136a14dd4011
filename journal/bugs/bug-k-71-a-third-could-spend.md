# k-71: A third of the nodes could spend from any account

**Found by** reading. It was a stated limit of the default.

**Cause.** Nodes shared the checking of members' signatures, and trusted what more than a third had vouched for.

**Fix.** `checking = all` is the default. It had been left off because [older code](../decisions/362-the-benchmarks-up-to-b8db2d5.md) needed 3.96 cores with it. The batch verifier came later, and nobody had measured again.

**Cost.** One real node of 300, on four cores of a quiet machine, in turn with version 2:

    ./commons bench workloads/peak.json --nodes 300 --real-nodes 1 --node-cores 4 --wan --state-gb 0.2 --time-factor 0.4

| | Cores | p50 / p99, ms | Seconds that the host kept back |
|---|---|---|---|
| `320b110c`, shared | 2.39; 2.65; 2.55 | 623 / 1,049; 664 / 1,262; 647 / 1,270 | 1; 22; 8 |
| `087eb9b3` with this fix | 2.80; 2.80; 3.13 | 627 / 1,221; 623 / 995; 672 / 1,425 | 1; 2; 48 |

Each run receipted all 2,046,788 actions and kept every promise. The calmest runs differ by 0.4 of a core. We had calculated 3.4 cores, which was too gloomy.
The other 299 are simulated, so this does not show a whole network that checks everything, or one in an overload.

Both runs of `.ci/full-size` also pass with `--set sharesChecking=false`, one seed each. The peak's p99 is 659 ms against 676. Through the stall the p50 is 2.2 s against 1.5, and the p99 9.4 s against 8.8. Those runs and the scenarios now check everything too, and keep their limits. The scripted tests and nine seeds in ten still share the checks, which takes more of the replica's paths.

**Test.** `CollusionTest.byDefaultANodeTakesNobodysWordForASignature`, seen to fail. That class's test of spot checks now sets `checking = shared`.
