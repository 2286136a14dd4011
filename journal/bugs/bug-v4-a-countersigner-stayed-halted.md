# A countersigner that miscalculated once stayed halted

**Found** by holding countersigning against promise 213: a node that computes another block than the certified one restarts by itself. Only certified
blocks reach the disk, so a restart mends a flipped bit. But if the node had countersigned that block, `Certifier` called `halt`, which waits for the operator.
The same fault thus cost seconds or a night, depending on whether the ledger had lagged. Nothing was lost, and no answer was wrong.

**The reason given** was that a restart cannot help, since the log remembers the countersignature. That is so only if the majority is wrong. Then a halt gains
nothing either: the node's ledger is kept in both cases, and after three repairs in a row it stays halted anyway. Nor was the halt reliable. A node that fetched
the block, instead of executing its own round, already took the ordinary way.

**The mend.** After such a block the node signs nothing, and waits for the certificate, which leads to the ordinary divergence. It cannot declare one sooner,
because a divergence closes the epochs before the other header, and that must be a certified one. It halts only over two majorities for one round.

**The test.** Three cases of `CountersignerTest` saw `halt` in place of `diverged` without it. Two planted bugs guard the two ways.
