# operate-37: ordinary machines, names and proxies

Eight faults, found by running `b1de3a53` as operators' machines really are. None lost data. Each was shown on real processes, and shown again to be gone.

| What happened | The kind | The mend |
|---|---|---|
| A renewal put the certificate in place before its key. Every handshake failed, nothing was logged, and `doctor` passed it | New settings replace working ones untried, and a passing failure is taken for final | `ApiTls` shakes hands with the new pair in memory first, and tries a refused pair again each second |
| A name's first address was dead, and neither peers nor commands tried the second | A name is taken for one address | Clients and `doctor` race the addresses (`NameLookup`). A peer draws one for each call |
| With the data disk mounted `noexec` the node died with a stack trace, and `doctor` said that the libraries load | Native code runs from folders that are meant for data | The build unpacks all five libraries into `dist/native`, and every process loads them from there |
| Behind nginx the feed gave nothing | A stream does not say so | Every chunked answer has `X-Accel-Buffering: no` |
| HEAD gave 404 | | The router takes HEAD for GET, and the codec drops the body |
| A proxy without WebSockets, or `https://` to a plain port, gave Netty's words and a hexadecimal dump | A library's message stands in for advice | `ConnectionFailures`, and `deploy/nginx.conf` |
| Through a link, the launcher exited without a word | | It follows links |
| A release that root unpacked belonged to the builder's user id | | It is packed as root's, and writable by nobody else |

**Options for the libraries.** Trying the temporary folder after the data folder would have passed the trial, but hardened machines mount both `noexec`, and each kill left a copy of blst behind.
The program's own folder is the one place that must be able to run code. It costs the build a few seconds. macOS, and tests under Maven, still unpack as before.

**Options for the addresses.** Remembering which address failed costs no extra call, but `status` asks only once, and would still fail. So a name with several addresses costs one more TCP handshake.
Peers do not race, since each call to an address that only its operator has named is rationed. The JDK's HTTP client cannot be told an address, so the search for spaces and `page check` now use `HttpGet`.

**Left as it was.** A node reads an archive with the JDK's client, and so by its first address only. A wrong scheme or a proxy's refusal is explained only after the command's time-out: failing at once on one node's word would let a liar end a client's attempts.
