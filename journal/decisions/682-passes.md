# An honest node shows an account only to those who may read it

**The problem.** Anybody who could reach a node could read every wage and rent. [PRIVACY.md](../../docs/GUARANTEES.md#privacy) has the rules that replace that. This entry has the reasons.

| How a reader says who it is | Against it |
|---|---|
| A signature on each read | It costs several times what the read does |
| A signed challenge from the node | A round trip more, none for curl, and a liar passes an honest node's challenge on |
| A pass that names the node's key | The client learns that key from the node, and a liar names another's |
| Client certificates, or binding to TLS | A page can do neither, and a proxy ends TLS |
| **A pass that names the address which the client dialled** | Chosen. A node must know its own addresses, which costs a setting behind a proxy |

The `Host` header is no evidence of an address, since a liar writes it. `127.0.0.1` is every node's address, so a node takes it only from a loopback connection that no proxy has marked.

**Rights are looked up at each read,** and only the signature's check is remembered. So no cache has to learn that a key was removed. A node that is behind passes the pass on, and its peer judges by the newer state.
A refusal is one node's word, so the libraries ask others, and prove "this key is not the account's" from the card.

**Proofs leaked in two places.** A path has the hash of the neighbouring leaf, which confirms a guess at it. Accounts now have a salt. So do the rows of a pay run, which have no signature to hide behind:
a worker could have found the next colleague's wage by trying amounts against their own receipt. For the same reason a row's receipt is no longer given for its id.
A *closed* reply carried the whole account to whoever replayed an old action, and now takes a pass.

**Private is the default,** since one open node opens everything, and a forgotten setting should not. `commons up` is open, so that the tour needs no keys.
`PrivateDoorTest`, `PrivateNetworkTest` and half of the browser tests run private nodes.

**The cost.** `bench --nodes 4 --member-factor 0.1 --state-gb 0.02 --time-factor 0.2`, with and without `--private`, in turn. Three private runs of each workload kept every promise.
The host disturbed all pairs but the last, so this is one run each:

| | A node's cores, open | private | p50 / p99 in ms, open | private |
|---|---|---|---|---|
| `peak.json` at 10,000 a second | 1.45 | 1.50 | 125 / 186 | 126 / 220 |
| `phones.json` at 800 a second | 1.09 | 1.11 | 127 / 244 | 125 / 264 |

One pair cannot tell whether the p99 differs. Nothing private has been measured at 40,000 a second, or on 300 nodes.
