# 090. One real node among 299 played ones

**The problem.** What one node of 300 costs decides whether the target can be met, and 300 machines are seldom to be had.
The simulator runs the real protocol, but its nodes take no processor time.

**The options.** 299 real `Replica`s in one process would each complete, check and add 2,800 events a second: some 840,000
additions a second. Replaying a recorded run cannot answer the real node's own events and parcels. Neither was built.

**The choice** (`lab.played`). What the real node can observe is real: 299 TLS links through the delaying proxy, and on
each that node's own signed events, vouches for the creators that are its duty, BLS shares, statuses, and answers to pulls and
fetches. Its parcels are carried, and it is offered its three-hundredth of the others' actions. What every played node would
compute alike is computed once: one graph, one ledger, one check of each action. A played node names only events that would
have reached its site by then, so parents and rounds are as on the target's network. Each link is the node's own `Mesh`,
given a roster of two.

**What it does not show.** The waits of the played nodes' clients are a model: they have no disk to sync, wait for no
straggler, lose no packet among themselves, and their load is even without being handed on. The proxy delivers once a
millisecond on each of three threads, and loopback is cheaper than a network card. No fault can be played. A real node that
falls behind follows blocks and checks no signatures, which would flatter it, so the report counts the blocks that it fetched.

**What failed.** The runner signs, checks and verifies all 40,000 actions a second, and one of its threads makes all the
events. On the development machine, at a load of 50 to 100 from other work, that thread got a third of a core, rounds slowed,
waits passed the clients' 2 s, and their retries buried the runner. No full-rate run succeeded there. Those runs gave
profiles, and no figures.
