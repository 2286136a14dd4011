# 520: The move to version 2

Version 2 changes what every event and share signs, so its nodes cannot talk to version 1's. Two live engines in one release would have doubled the code that gossips and certifies. So the move pauses the network once, and what
stays of version 1 only reads stored data.

## A node whose ledger ends in version 1

| Option | |
|---|---|
| Fetch the missing blocks, and run them under the frozen rules | A second way of catching up, outside the simulator, and useless once those blocks are released. |
| **Take a snapshot** | The replica is told that it has no state, and does what it does on an empty disk. The ledger keeps its state, so only the pieces that differ are fetched. |

**A wrong guess:** that most nodes would have the last block. A node of version 1 halts and hangs up as soon as it has the certificate, often before its own share has left. With five of seven voting, one run left the block on two disks, and a
snapshot needed three offers. The others waited 10 s for the [last resort](521-what-a-rescue-names.md#one-sound-ledger-was-not-enough), and the pause was 28.7 s. Such a ledger has nothing to lose, so it now takes the first certified offer.

## A start that is too early

Version 1's manual says to install a release first and vote afterwards, so some operator will. Its folder looks just like that of a node which has missed the end. Carrying it over would shut the old release out, and refusing it would strand every laggard.
So the node links to its peers, asks only for changes of roster, and touches nothing until they prove version 2. A rescue likewise works on a copy until it locks. Otherwise some operators could be bound to each release, with a supermajority in neither.

## Keeping the pause short

Seven operators cannot restart by hand within 30 s. The old process stays up when it halts, and the laggards never halt. `roster await-upgrade` watches the old node's status, and calls the peers once that node has lost them. It only exits:
ending another's process is the service manager's job. Calling all the time would have filled the peers' logs with advice to install the release.

## A network that has stopped

A rescue already folds a supermajority's logs, and makes its signers give up the epoch. It needed only a second `Engine`, with the frozen order and rules. A lock of the old release is passed over if every seat endorses, since none has then signed.
`commons up` keeps its shared folder until all have finished, and begins again if it finds one. That may add a second restart, which costs one position.

## Runs

`lab/move`: seven real nodes and three archives, at about 130 actions a second, each JVM with only its quick compiler. The machine was shared, with a load of 35 to 120 on 32 cores. Each row is one run, from before a node near the end fetched the last blocks.

| Way | Receipts kept | Longest pause | |
|---|---|---|---|
| running | 28,517 | 28.7 s | Two disks had the last block, and one offer was taken only after 10 s. |
| running | 30,837 | 30.02 s, **over the limit** | One disk had it. The others restarted only once that node had, and could prove it. |
| running | 31,255 | 20.8 s | They now restart when their peers hang up within 10 s of the last approval. A wrong guess spoils nothing. |
| running, each start killed twice | 41,858 | 23.7 s | |
| killed, each step and start killed twice | 28,909 | 66 s | |
| running, at `c991d825` | 25,632 | 12.7 s | Nodes near the end now fetch its last blocks first. |

A start spent 2 to 6 s on the 2,000 blocks since the checkpoint. A rescue runs them again at three of its steps.
