# Fuzzing with three rules

**The problem.** An unexpected exception on the replica's thread halts the node, so one message that provokes it would halt every
node that is sent it. And where bytes are hashed, a second spelling of one value is a second identity.

**The rules,** in `FuzzTarget`, for thirteen entry points: only the exceptions that callers handle come out; a read allocates at most
1 MiB and 512 bytes for each byte of input; and what is accepted is written back the same. Peers' messages may have several spellings
(`SlotCodec`), so of them only a stable one is asked. Several targets go a step past decoding: a request is answered from a real
ledger, a proof is opened, a snapshot's piece is offered to a ledger that waits for it.

**Plain Jazzer, not its JUnit integration.** That one loads its agent into the JVM that all the other tests share; it was not tried.
`./commons test` instead makes 1,500 fixed blind changes to each target's seeds and replays past findings, in about 4 s.

**Found,** by `lab/fuzz 25` and then `lab/fuzz 45` (45 million inputs), on a busy machine:

- A vouch with its slots out of order was accepted, and threw when written. No node passes one on, so nothing could have halted. It is
  now malformed. `lab/fuzz 120 PEER_MESSAGE` then ran 10.6 million inputs clean.
- A problem's detail of 342 to 1,024 bytes was cut short on reading. Harmless, and mended. The first run had missed it.

**Do the rules bite?** A `Decoder.list` that trusts its count for the list's capacity failed 4 of the 14 quick tests. A decoder that
takes padded numbers added no failure of the third rule, as blind changes hardly ever pad one. With padding among the changes, it fails 9.

**Not covered.** The replica's handling of messages that decode well (the simulator's liars do that); the ledger's checkpoint record and
receipt index, which lie behind RocksDB's checksums; configuration and CSV files; Netty's HTTP and TLS; the inside of native libraries;
inputs above 8 KiB. A minute a target is also short, as the second finding shows.
