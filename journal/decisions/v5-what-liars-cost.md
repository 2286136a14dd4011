# What liars cost

**The problem.** `liars.json` had a p99 of 2.7 s on [300 real nodes](v4-where-the-time-goes.md), against an aim of 2.5. `sim --scenario liars --peak-seconds 8 --hosts throttled --nodes 300` had 9 s, and passed over 72,000 tips.
A patch printed all nodes' counters every 200 ms, and what overdrew an allowance. All figures below are simulated, with the library's client.

## Where the 9 s went

| Seconds | What happened |
|---|---|
| 4.0 to 7.4 | 24 forkers set in, with three branches for two rounds. Those exceed an allowance of 48 KB, so honest tips that descend from another branch are passed over until polls confirm them. A poll needs all 201 honest nodes, twice, and the bomb begins meanwhile. Six rounds |
| 7.4 to 8.2 | The forgers are suspended, and an epoch begins |
| 8.2 to 11.5 | **The forkers, proved but still seated, were trusted again, and did the same to the new epoch's fullest rounds** |

I had guessed that honest events overdrew, since with a bare supermajority two may be full in a row. One of eight sampled cases did. At 100 nodes an allowance is twice as large, and no tip was passed over.

## The changes

| Change | Run | Before | After |
|---|---|---|---|
| **[A round decided in an epoch's last turn is carried again](../bugs/bug-v5-an-epochs-last-round-was-not-carried-again.md)** | 61 nodes at half the peak, withholders, and a suspension. The worst second's p99 in three seeds, ms | 2,736; 2,818; 2,769 | 1,581; 1,704; 1,663 |
| **Relays outlive their epoch.** A withholder's first events had all been pulled | The same. The whole run's p99 at honest nodes | 1,012; 1,090; 1,114 | 946; 963; 909 |
| A forker of the last epoch is not chosen as a parent until a round is stuck (`1f4dda043`). **Lost:** the bomb's fronts still named its events, without a penalty | The 8 s at 300 nodes, seed 724: p99 | 8,978 | 8,520 |
| **It counts as a forker from the epoch's start,** so its accomplices are shunned at once | The same, from second 7.7 to 12, against the form that lost: tips passed over; forks taken; receipts | 50,250; 15,469; 53,000 | 1,528; 0; 225,000 |

The last run also had the first two changes and other work on the replica, and a p50 / p99 of **3,195 / 6,488, for 4,358 / 8,978.** It is one seed.

**The price.** A change of epoch no longer forgives a key that has forked, so the network does without that seat until it is suspended or has a new key. It was to be counted among the faulty already.

## The aim

With the attacks of `liars.json` five seconds apart, 300 nodes on [shared hosts](v5-shared-hosts.md) had 946 / 2,327 ms before these changes, in a peak of 23 s. Its worst seconds were the forks' onset (2,802) and the change of epoch (2,638).
The real workload spreads them over 120 s. These changes have not run with liars on real nodes.

## What is left

The onset of forks still costs about 2 s at 300 seats, and 3 with no honest seat to spare: 0.4 to learn the parents' hashes, 0.4 to fetch the forks that peers claim, and the rest in polls. A larger allowance would spare the polls only until liars
chose more branches, and it is what bounds the heap.
