# The port signs a key only if it is proved new

**The problem.** After `port.db` was lost or put back, version 4's port looked for a key's payment on the payer's statement, by payee, amount and nine bits in the action's expiry. Each way
in which that missed got a guard, and each guard had a hole. Models that tested it on real nodes found ten: [the list](../bugs/v5-the-port-guessed-its-lost-keys.md). One backup paid 181 of 1,000 keys again.

**The choice.** The port no longer asks "did this key pay?", which the ledger cannot answer. It asks "does my store have everything?", which it can.

1. **Each run has numbers of its own.** Its fence opens a slot of 2^32. It then uses up a ceiling 2^30 higher, by a second fence that is too low and so does nothing else. Other devices count on from the
   highest used number, and stay above. Payments take the numbers between in the order in which they are stored. So a copy of the store lacks a payment exactly if the ledger has used a number of that range above
   the copy's highest. One proved read shows that, however long the statement is, whoever paid, and whatever the time. Only if the account has retired those numbers is the statement read, and then to the run's fence.
2. **The ledger lists each key's last fence,** also of keys that have left. One of the signing key, or with this store's tag, that the store does not know is a run that it lacks. A new store lacks every run.
3. **After such a gap no unknown key is signed, or called unpaid.** It gets 409 *cannot-tell*, by `GET` too.
4. **A key may name the run in which it was made** (`Port-Run`). No other run signs it, so that run needs no proof, and its 402 holds whatever becomes of the store. This is Kafka's producer epoch, made optional.
5. **A program without that header** goes on while the store is sound. After a gap it needs the operator's `--accept-gap RUN`. That names one gap, so left in a unit file it forgives no later one.
6. **A 402 without an action takes a number too,** and the port uses that up as soon as the ledger runs. So a copy from before it is found out.

| Option | Why not |
|---|---|
| The key's hash on the ledger, as TigerBeetle keeps ids | By calculation 40 GB for 35 days at 550 a second, and a 402 in a stall cannot be written there |
| The header required, as a review proposed | Every program that follows version 4's guide would stop |
| Compare the store with all of the account's used numbers, as that review proposed | A payment by hand with the same key looks like a lost one, so sound stores would stop |
| Keep the marks, as a proof that a key has *not* paid | They say nothing of a 402, or of another signing key. After 2,000 lost payments at one price, 98% of new keys would match one |
| Count downwards, and save the ceiling's action | An account that may have no more pages retires all below its lowest range, which would be the rest of the run |
| Give no 402 in a stall | A till would wait out every stall, which is what deadlines are there to prevent |

**What cannot be had.** For a key without the header, no port can do all three: say 402 in a stall, pay new keys from an empty store, and keep that 402. The empty store cannot know what was said in the stall. Version 4 gave up
the third, and this gives up the second. So a second till on one account needs the header, or `--accept-gap` once.

**What is left** without the header: a copy of a *running* mirror's file, after which the mirror only says 402 in a stall and dies in it. That copy and the ledger are the same, bit for bit, as after a kill just then.
`PortStoreTest.norIfItNamesNoRun` is expected to fail. Nor can a mirror that reaches no node know that another has gone on from a copy of its store. A backup from `/v1/backup` has no fences, and always counts as a gap.

**The guards that went:** `LostKeys` with its 35 days and million lines, the marks in new expiries, the tables `unfiled` and `newest_receipts`, `mayHaveLostAny`, and `NumberBlocks` with its check of the fence for each
thousand numbers. `OlderPayments` reads version 4's marks once, when it takes such a store over, since that store's numbers lie among those of other devices. It says *cannot-tell* on a match, and never *paid*.

**What it costs.** A start takes two actions for each account instead of one, and the statement shows the second as *fence too low*. It reads the whole file once, to check it. Numbers pass 2^53 after two million starts.
A mirror that was killed, and then changes to another key while the old one is valid, finds a gap, since a fence stops only its own key.

**Wrong guesses.** The first plan tied a fence to its store by the slot alone. After a rescue the same store takes the same slot again, and an older copy would have taken that fence for its own. So the tag counts the rescues.
The first plan also deleted a fence that had lost its number. But a mirror that is killed in a stall signs the very same number at its next start, and would then have met its own fence as a stranger's.
