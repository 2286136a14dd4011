# One script, signed ahead, played by one thread

**Problem.** The generator must offer 40,000 actions and 40,000 reads a second from 2 million keys, on time whatever the nodes
do, and the same traffic from one machine or from many.

**Signing.** Per key, over 20,000 keys on one core, in a throwaway loop (the third of three rounds):

| | µs |
|---|---|
| deriving the public key from a seed | 34 |
| Corretto, a key's first signature | 19 |
| Corretto, later signatures | 9 |
| BouncyCastle, given the public key | 36 |

Deriving a key for each action would cost 2 cores at the peak. Signing a whole run ahead would hold 48 million actions for the
longest workload. So keys are derived before the clock starts and kept, and a pool signs up to 262,144 cues ahead.

**Shares.** Every client machine draws the whole script, and keeps its own signers' part. Numbering and "the highest position
seen" then need no talk between machines. The alternative, independent streams at a fraction of the rate, would give one signer's
numbers to several machines.

**Measured.** `./commons bench workloads/steady.json --nodes 4 --member-factor 0.1 --state-gb 0.1`, at `1bac834`, on 32 idle
cores: requests went out 1 ms late at p50, 3 ms at p99, and about 100 ms at worst. With `--rate-factor 5 --time-factor 0.25`
all 998,966 actions were receipted, and lateness was 1 ms at p50, but 83 ms at p99. The cause of that tail was not looked for; the
runner's collector and its cold first seconds are the suspects. It is counted in the waits, so it can only make the nodes look worse.

**A wrong guess.** The first version used one connection to each node. A node checks one connection's signatures on one thread at
a time, and limits what it may have open, so four connections are not what 2 million members look like. There are now at least 16.
That was found by reading the node, and its effect was not measured alone.

**An approximation.** A replay is drawn from a uniform sample of 131,072 receipted actions, not from all of them.
