# Onlookers pay their own way

**The problem.** Statements, a feed and a live graph are wanted, but a node has no core to spare at the peak. Nothing may cost
more while nobody looks, and anybody can look.

**Options.** An index by account makes statements instant, but adds two writes to every transfer on every node: at the 5.9 µs that
a random put was measured at, about half a core at 40,000 a second. That is an estimate; it was not built. A feed that is pushed
from the applier needs a queue for each follower, and a second path for those who resume. So all three pull instead: a statement
reads blocks backward, a feed reads them forward at its follower's pace, and the graph is copied when asked for, at most twice a
second. No line was added to the path of an action or a block, and their threads do not exist until somebody asks.

Each thread rests after a job, in proportion to its time and its bytes. Statements get 20% of a core; feeds and the graph 10% and
2 MiB/s.

**Measured** at node 0 of `./commons bench workloads/steady.json --nodes 4 --member-factor 0.02 --state-gb 0.01 --rate-factor 0.5
--time-factor 0.9`, which is 4,000 actions a second, with a throwaway script as the onlookers, 12 s for each row. The machine's 32
cores were overloaded by other work in both runs, and the rest follows the wall clock, so the rates are low and the runs cannot be
compared for speed. Both runs receipted every action and kept every promise.

| | One thread for all, 25% (2f9b926; load average 80) | Two threads (load average 178) |
|---|---|---|
| one page of a statement | 70,000 actions searched in 129 to 151 ms | 95,000 in 258 to 572 ms |
| one feed, catching up | 1,004 entries/s, 1.8 MiB/s, 0.04 core | 152 entries/s, 0.01 core |
| 100 clients asking for statements without pause, and 8 feeds | 0.12 core; **the feeds got nothing** | 0.04 core; the feeds got 539 entries/s |

**A wrong guess.** One thread for all onlookers looked simplest. A queue of long searches starved the feeds and the graph, so they
now have one each.

**What this costs the member.** A page of a statement covers about ten seconds of a network at 8,000 actions a second. The members'
page makes up for part of that: it searches only the moment in which the proved account changed, and keeps every line that it has
verified. So the statement holds what the member did in that browser, and what they were paid while it was open; but on a busy
network, a payment received last week is out of practical reach. The balance is always whole. The remedy would be an index that a
node keeps only for its own co-op's members, a three-hundredth of the cost. One client can also keep a node's queue of statements
full; others are then refused, and ask another node.
