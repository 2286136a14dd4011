# 661: a text that nobody has failed its whole page

**How it showed.** A rescue gave up an erasure that an archive had carried out. The ledger said that the text was there, and nobody had it. The post and its page could not be proved, and `audit` failed, until it was erased again.

**The fix.** A seat that cannot code a period for lack of texts says so in its hold. They then count as erased. The danger is to erase a text that somebody still has.

| Rule | |
|---|---|
| A supermajority lacks it | Rejected. After a rescue from one good disk, three of four may lack it for minutes, and be fetching it |
| Every seat lacks it | One dead seat would hold the seal up for ever |
| Every seat, or a supermajority to which no page has come for an hour | Chosen |

A seat says nothing while a listed archive that may have the text does not answer. A later hold takes its word back.
A text that the seats took out of their own shards needs no wait: its erasure was certified once.

**The tests.** `GivenUpErasureTest`, with an archive, and two cases of `SealedHistoryTest`. The first asserts that the read fails before the seats have run.

**What is left.** A text on the page that is not full yet waits until it is.
