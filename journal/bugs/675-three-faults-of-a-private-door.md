# Three faults of a private door

Four node processes and an archive were founded by the manual, and each member had a folder with only their own key. 38 paths were asked for as a stranger, another member, a guardian, a landlord,
a removed member, a recovered account's old key, the owner and an operator, and with the owner's pass at another node. All answers were as [PRIVACY.md](../../docs/GUARANTEES.md#privacy) says.
No node's folder, and not the archive's, had a closed space's text. Seats' shards were not tried.

| Fault | Cause | Mend |
|---|---|---|
| `commons space find` failed on every private network | The search is the Java library's one request for members that is not sent over its stream, so it had no pass | It shows one |
| A stranger could learn which numbers an account had used | A forged post without its body was *badly signed* if its number was used, and *malformed* if not | It is malformed either way |
| A member who asked a lagging node for a row's receipt made it shun an honest peer for 10 s | The relay did not know that request, and took its own exception for a forgery | It checks the receipt against the row |

The first was found by use, and the others by reading. Each has a test that failed before, in `PrivateNetworkTest` or `PrivateDoorTest`.

A node that has skipped blocks still says so for a used number before it checks the signature. That was not tried.
