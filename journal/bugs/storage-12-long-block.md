# storage-12: one lying node could make a block that no node could read from an archive

Found by a review. A liar had itself shunned while it pushed full events, and one round ordered 77 MB. A read of an archive ends at 64 MiB.

**Cause.** Nothing bounded a block below 1 GiB. **Fix.** A block has room for 32 MiB of actions, which the co-ops share as they do its rows, and for 24 MiB of evidence. An action that does not fit takes no position, and is sent again.

**Tests.** `LongBlockTest`, which is the first case, and `AbuseTest.theEvidenceAgainstManyForgers...`. Both fail without their bound.

**Cost.** A rule of the ledger. One co-op gets at most 16 MiB of a block. If more than some twenty forgers put a megabyte each into one round, the rest are convicted only when they lie again.
