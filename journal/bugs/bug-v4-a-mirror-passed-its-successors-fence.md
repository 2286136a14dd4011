# A mirror that was taken for dead passed its successor's fence

**Found by** a model that had not written [the fence](bug-v4-a-lost-key-in-flight.md). A mirror's payment is held up. Its operator takes it for dead, and starts another from a new or an old folder.
That puts up its fence, and pays the repeated key. The first mirror's action then arrives and is *fenced*, as it should be. But that mirror still ran, and the key was paid twice.

**Cause.** It took *fenced* for a lost number. It signed again with the next free one, which is above the fence, and held the key only against the search that it had made at its own start.

**Fix.** A mirror never takes numbers above a later fence of its key. A block of numbers that lies 2^30 beyond its own fence is used only once the ledger shows no later one.
Otherwise it answers 503, and says why. It also does so in place of 402 for a stored action that has lost its number. A restart fences and searches again, and so finds what the other has paid.

| Option | Why not |
|---|---|
| Search again after *fenced* | When a stall ends, both mirrors search at once, find nothing, and pay |
| Never sign a fenced key again, but go on with others | A request that waited in the paused mirror would get a new block of numbers, above the fence |
| Fence again, and search | It is safe, but two busy mirrors would stop each other's payments for ever |

**What it costs.** Two tills can no longer share a signing key. With a key each they can share an account, for one more read in a thousand payments.

**Test.** `PortTest.aMirrorThatWasTakenForDeadDoesNotPayWhatItsSuccessorHasPaid` moved 22 credits for 11 before. The class now opens its shared port anew for each test.
One test had a rival mirror make the port sign again; another device now takes the number instead, and what it demands is unchanged.
