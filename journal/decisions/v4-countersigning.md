# Countersigning

**The problem.** A certificate took 201 ledgers of 300 that had executed the block. On 300 real nodes, certifying took 131 ms of a healthy 905, and 860 ms with 201 up, when it
waits for the slowest ledger. It stopped for 10 s when 60 more nodes were paused while the restarted ones were catching up, though those could vote.

**The options.**

| | Why, or why not |
|---|---|
| Sign unexecuted after a third have signed | 100 colluders could then certify any state. |
| **After a majority** | Chosen. That takes 151, where it took 201. `crashes.json` leaves about 161 ledgers untouched, by calculation. |
| A replay ten times cheaper | As good in a prototype's simulation, but nothing offers that factor. |
| [Early shares](v4-no-early-shares.md) | Not built. |

The prototype counted unchecked shares and got the header for free. Now a collector shows one checked sum, which proves itself, so liars can neither raise a count nor choose the header.
docs/ARCHITECTURE.md has the safety argument, and [another entry](v4-trying-countersigning.md) how it was tried.

## What it gains

**Simulated** p50 / p99 in ms, with `--client library --hosts busy`. Each mechanism was turned off by a patch of one line. Nothing was given up in any run.

| | Neither | Countersigning | [Panels](v4-a-vote-for-all-sources.md) | Both |
|---|---|---|---|---|
| `crashes.json`, 100 nodes, seed 1 | 1,827 / 8,651 | 741 / 2,245 | not run | 700 / 2,056 |
| `third-down`, 300 nodes, seed 1 | 3,801 / 6,881 | 2,802 / 4,588 | 3,162 / 5,964 | 2,343 / 3,949 |
| `third-down`, 100 nodes, seed 1 | 2,720 / 4,047 | 1,982 / 2,720 | 2,359 / 4,178 | 1,712 / 2,277 |
| The same, seed 2 | 2,376 / 3,752 | 2,245 / 3,637 | 1,827 / 2,867 | 2,294 / 4,424 |
| The same, seed 3 | 2,130 / 3,342 | 2,212 / 3,555 | 2,163 / 3,736 | 1,794 / 3,473 |
| The mean of those three | 2,408 / 3,714 | 2,146 / 3,304 | 2,116 / 3,594 | 1,933 / 3,391 |
| `peak`, 100 nodes, seed 1 | 586 / 975 | | | 582 / 963 |

The scenarios have `--apply-micros 11` and `--peak-seconds 8`, or 6 at 300 nodes. `crashes.json` has `--rate-factor 0.1 --member-factor 0.1 --apply-micros 110`. Apart from seed 1 of `third-down` at 100,
the scenarios were ended at the last receipt, before the final audit.

The p99 of so short a peak is noisy, and seed 2 is worst with both. The stages are steadier. By itself, countersigning takes the mean of certifying from 574 to 225 ms in `crashes.json`,
from 1,177 to 477 at 300 nodes, and from 567 to 363 at 100. A healthy network neither gains nor pays: certifying took 82 and 81 ms, and the median node 1.56 and 1.57 cores. **It stays.**

## What is left

- **A third down misses its 2.4 s on these hosts.** At 300 nodes a round lasts 450 ms, as long as the longest stall of 201 hosts. Certifying is now one such step, and ordering three.
  The last signer must have decided the round, so only an early share could shorten it.
- **The slowest 2% in `crashes.json` spend 1.2 s in applying.** That is the node's own time, and [mostly not its members' wait](v4-a-slow-entry-node.md).
- Countersigning ends with the epoch, since the next one begins only for those whose ledgers are there.

## The share that left before its events

The monitor once reported that of the prototype. By reading both, **it was the monitor.** The prototype signed only once a sync that it began at the decision had ended. The monitor took its mark when the
ledger was given the round, which for a laggard is later, and has later events behind it. Above 40 seats a share is held for up to 200 ms for most peers, so it can leave between that mark and its sync.
The report was not reproduced: the old rule, run beside the new one, never fired in 60 random seeds, which are too small to hold shares, nor in an unfinished run of 55 nodes. `ShareMonitor` now takes a countersigner's mark at the decision,
and also demands the note and the majority. The planted bug `countersigning-before-sync` stands for the fault that was feared.
