# 110. A checker that shares nothing

**The problem.** `commons bench` and the simulator decode, verify and judge with the node's own classes, so a mistake in
those would pass. And nobody had shown that PROTOCOL.md is enough to write a client.

**The choice.** `lab/outside`, in JavaScript, written from the documents before its author had read any Java. Its first run
against real nodes decoded and verified everything. The documents lacked three things that an auditor needs (`creator` is an index,
and what `previous` and `actionsRoot` are), which PROTOCOL.md now says. They still do not say which of several verdicts is
given, so the second implementation of the rules accepts any that applies.

| Option | |
|---|---|
| Log raw bytes, and verify afterwards | Not built. With liars about, the clients must verify as they go in any case. |
| **Verify at once, log the result, judge afterwards** | The checker is a pure function of the record, so breaches can be planted in it. |
| Take the final order from one node's blocks | No node need have them all, and a network that had rolled back would agree with itself. |
| **Follow the hashes down from a last receipt** | With old disks on all four nodes it found 755 lost receipts and 43 breaks in the chain. |

**What failed.**

- A pairing in `@noble/curves` took 34 to 56 ms of processor here, and four nodes make up to 26 blocks a second. Checked one after
  another, the clients ran 21 s late, retried everything, and failed a run of a network that was well. Three threads now check at once.
- The roster's churn proposed for ever to re-seat a convicted key, and failed a run. It skips those now.
- Polling the status missed a halt that the node mended within a poll. The nodes' logs are watched too.

What it found is in [111](111-finding-peers-whose-keys-have-all-changed.md) and [112](112-what-a-node-may-say-after-coming-back.md).
