# Check the record where it is

**Problem.** Nearly everything that a client gets is verified as it arrives, but "never lost", "at most once" and "credits are
conserved" can only be judged against the final order. The longest workload sends over 60 million actions, and on separate machines
the record is in pieces.

**Options.**

1. Fetch every receipt again at the end. It asks the nodes to keep all of them, and cannot see an action that was applied twice.
2. Ship every record to one place. At 29 bytes an action, the peak workload alone is 150 MB.
3. Each client machine streams the certified blocks past its own record, and returns histograms and findings. Chosen: a record
   was 54 KB in a rehearsal with three shares, nearly all of it the 300 co-ops' histograms.

What no share can see alone is settled when they are merged. Their counts of recognised actions must cover the order, or it holds
something that nobody sent; and their block hashes at every 64th height must agree.

**Credits.** Summing balances needs them all at one position, and the order may still be moving. So each balance is read with its
proof, at whatever position, and compared with what the order's transfers leave that account there. That is also stricter than a
sum: a credit paid to the wrong member shows.

**Evidence.** `PlantedViolationsTest` plants violations of each promise in the record, and expects that promise, and no other, to
be found broken. Its violations are planted in the record, not in nodes.

**Its limits.** An action is known by 64 bits of its id: two of 50 million collide about once in 15,000 runs, which would be a false
alarm. Every client machine downloads the whole order, and some honest node must still hold each block.
