# Testing the mirror and sealed references

A model that wrote neither tested both, on four real private nodes. Each run was made once unless this says otherwise. [904](../bugs/904-a-sealed-reference-paid-twice.md) has the payments that were made twice.

## A new mirror lost webhooks

A record of all calls had 2,249 lines, and the database 2,257. The mirror took the feed before it had read the roll, so an account's first payments came by its statement, which sends no notice.
For the largest co-op that gap was 10 to 25 s, and a kill in it added all the time until the next start.

Sending notices for such lines later would break their order. So a new mirror now takes no entry until it has the whole roll. `MirrorNoticesTest` failed without that, and a second run had all 2,257.

That second run left two of a stranger's rents among the arrears, which the first had not. It lacked 0482d49d, which mends that. In a third, with both mends, all agreed.

## Keeping up

**It does not.** Real, one run of `MirrorBenchmark FOLDER 30 --state-gb 0.02 --node-cores 4` at 81181b04, on a quiet machine. Clients' p99 was 0.48 s. Both databases stayed within a second of each other.

| While | Each mirror took, a second | Behind at the end |
|---|---|---|
| 8,000 a second, and the first load | all | 0.5 to 1 s |
| The peak's first 10 s, all nodes healthy | 24,000 | 5 s |
| Its other 50 s, with the kills and the pause | mostly 10,000 | 40 s |
| The next 30 s, at 1,000 a second | about 70,000 | 0.4 s |

At about 125 bytes an action, two mirrors at 10,000 make 20 Mbit/s, and at 70,000 they make 140. Those are just `ClientUplink`'s least and greatest shares of 200 Mbit/s. That is arithmetic, and no metric was read to confirm it.
So the limit seems to be the node's ration, and not the queue that [860](860-the-mirror.md) blamed. One mirror alone would then keep up with a healthy network, and not through a fault. The size of the co-op does not matter, since each takes every block.
The run was ended after 400 s, while PostgreSQL was still loading, so it did not reach its comparison.

Not built: fetching blocks from several nodes at once, which needs a key that all of them trust; blocks without their keys, which saves a quarter; and not charging a trusted reader on the node's own network to its uplink, which needs a setting, since a proxy looks the same.

## What held

| Tried | Result |
|---|---|
| A co-op's and a landlord's mirror, killed 22 times at random, while 1,000 rents were set up and collected, a node was paused, 200 members voted and raced for paid records, and a post was erased | Every table equalled that of a fresh mirror. The claims were 34 s late, on a busy machine, as `pending` showed |
| SQL, NUL, quotes and invalid UTF-8 in references, names and posts; amounts and months of 2^63 - 1 | No mirror stopped, and webhooks carried each text unchanged |
| A rescue under a running mirror, in PostgreSQL | It went back, and equalled the proved statements |
| A stranger and another member asked for envelopes, entries, statements and mailboxes' feeds | All were refused |
| Copied tokens and envelopes, tokens that name other posts or none, a malformed share, and then "share again" with the forger | Nothing opened, nothing was shared, and the true references still read |
| A search of the nodes' folders | No text. An erased envelope's ciphertext stays in the logs for a while, as any post's text does |

## Found by reading, and left

- A payer can seal an envelope that the payee cannot open, and still prove its text to an auditor. They cannot make the two see different texts.
- An account whose first balance is read between the client's hearing of a rescue and the writer's going back could get a wrong one. That needs a rescue during the first load, and was not reproduced.

Not tried: keys of version 1, shards and archives that hold envelopes, a lying feed and the list of push services beyond their own tests, and a node that really hides a mandate, for which the ledger's test stands in.

## Second readings

`MembersTest` only follows the posts' new numbers. `RescuePlansTest` now pays with `--public`, which is the very action that it sent before. `SharedVectorsTest` and `lab/outside` only gained cases. All are as strict as before.
The model in `lab/outside` had copied the rule that paid twice, and its sealed transfers never met a claim. They now do.
