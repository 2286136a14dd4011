# k-87 and k-91: Long JSON and TLS key updates held the clients' thread

**Found by** reading, in [390](../decisions/390-an-hour-of-attacks.md) and [door-2](door-2-key-updates.md).

**Long answers (k-87).** The one thread of all clients turned each answer into JSON, also a block of megabytes. Now the thread that has read a long answer does, in the asker's own turn. The clients' thread still copies the bytes. `LongJsonTest` counts what that thread allocates for a block of 4,000 payments: 10 MB without the fix, and under 0.5 MB with it.

The rosters needed no change: their JSON is built on a pool, and their frames are kept once read. That many rows make nodes drop old receipts and snapshots sooner is open, and `ManyRowsTest` has the expected failure for snapshots. No fix was built. A row has a receipt of its own and changes an account, so counting it for less would unbound the index and the replay at a start. Keeping snapshots by their age would unbound the disk.

**Key updates (k-91).** Where BoringSSL does not load, the JDK answers each key update, and the answers bypass the count of unsent bytes. Counting them was rejected, since one record holds 3,000, and all are answered in one call. Such a node now offers clients only TLS 1.2, which has none, and refuses to renegotiate. The test is `JdkTlsTest`, which failed while TLS 1.3 was offered. No flood was run.

**Cost.** Without BoringSSL a first visit takes one more round trip, and a client that has only TLS 1.3 cannot connect.
