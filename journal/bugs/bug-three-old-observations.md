# Three observations that had no explanation

**An archive's test hung for three minutes** ([501](../decisions/501-which-history-wins.md)). A cause had been mended by reading: a request that began while `LedgerClient` was closing. That race is real.
With the mend taken out, 4,116 of 4,962 such requests were still open after 5 s, and with it none of 3,664. `ClosingTest` now holds it, and was seen to fail without it. That the one hang was this race cannot be shown.

**A node lived on, but answered nothing for two minutes** ([340](../decisions/340-abusers-beside-the-relay.md)). It was recorded in `449b5822`. Seven minutes later `5c7cb123` added the test for the I/O thread that spun for ever ([330](../decisions/330-one-fair-queue-for-everything.md)).
Both had heaps of 256 MB, TLS and the abuser `unread`, and a spinning I/O thread serves no metrics either. So it is very likely that bug, which `ConnectionLimiterTest` holds. It was not run again.

**Two real nodes lacked a parent** ([730](../decisions/730-bounded-work-for-a-node-that-is-behind.md)). Not reproduced. Their links broke often, and a link that breaks loses the pushes that it has queued. That would explain it, and pulls are there to make up for it.
