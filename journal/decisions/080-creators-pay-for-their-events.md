# Creators pay for their events

## The problem

The first defence against forks let each *peer* bring 20 second events a second, and a creator could push first events
as fast as it liked. Read against the attack in Aleph, that bounds little: 99 peers can each spend their allowance on
behalf of one clean-looking event, differently at each honest node, and then all honest nodes need all of it. This was
argued, not measured: the old limit was replaced before `lab.liar.ForkBomb` ran at scale.

## The choice

The *creator* pays, since a creator that does not fork shows one chain to everybody. It pays for its own events up to
1.5 times the honest pace (twice, in the runs below), and as a sponsor for the ancestors that cannot pay for themselves. No limit is final.

That bounds memory. It did not bound time, and each step below came from a run that stalled. All are simulated, at
40,000 actions a second, with `--no-suspension`, and with a peak of 6 to 10 s in place of 30. Sizes differ because the
machine was busy, so the rows show what stalled and are no fair comparison.

| Design | Run | Result |
|---|---|---|
| a forker's events are taken only by hash, once caught | `fork-bomb`, 300 nodes | no new round in 4 s; stopped there |
| and its pushed events, one a slot, for 3 s more | `fork-bomb`, 100 nodes | one round in 12 s |
| the same | `fork`, 100 nodes | two rounds in 3 s, p99 7.5 s |
| and a waiting event that names a forker is pulled whole at once | `fork`, 52 nodes | no stall; p99 5.8 s, 1.5 s at a healthy entry node |
| the same | `fork-bomb`, 52 nodes | three rounds in 5 s |
| and a sponsor goes unnamed while in debt | `fork-bomb`, 40 nodes | two to four rounds a second |
| the same | `fork-bomb`, 300 nodes, 8 s | p99 6.5 s, 4.3 s at a healthy entry node; 43,465 events held after 37 rounds |
| and the deepest in debt are pardoned last, and a sighted action is watched briefly | `fork-bomb`, 100 nodes, 10 s | p99 3.6 s, 1.9 s at a healthy entry node; 22,854 events held |
| the same, with suspension on | `liars`, 100 nodes, 10 s | p99 8.0 s, at healthy entry nodes too; cause not found |

The target is 5 s at 300 nodes with a peak of 30 s. No run here shows that it is met, and none was made at that size and
length. Also, in these runs a bomber or a front could stay idle through a slip in `Ghostwriter`, mended since, so the
bombs may have been weaker than they are now.

## What I guessed wrong

- That dropping a forker's events was free. Others name them until they too have seen the fork, and each then costs two
  round trips.
- That a bare event should be pulled whole only once it fails to match. It can fail only when its parents are in, so the
  pulls ran one layer after another.
- That bounding what is *taken* is enough. What one honest node names, all must fetch, so what was hard to get should
  not be named.
- That only speed was at stake when a node skips an action which it has seen in another's event. A liar can show it in
  an event that nobody names, and held it up for ten rounds (seed 502).

## What is left

A front that spends nothing itself, and only names another front, is not shunned. Chains shown to one peer only
(`--scenario hoard`) are pulled a layer at a time; answering a pull with the ancestors too should mend that, and is not
built. Its cost at scale has not been measured.
