# k-68, k-94, and a slow start

**k-68. A page of 256 long texts takes over three minutes on full, thin links.** That page has 4 MB, and the peers of [history-15](history-15-long-texts-on-thin-links.md) spare 20 KB a second. That is 200 s for texts that do not compress. Only taking the link from receipts could shorten it, so nothing was changed.

**k-94. An erased text stays in some places.** These were the first arguments, before [a fix was tried](bug-k-94-erased-texts-that-stay.md).

| Where | Why it stays |
|---|---|
| A liar's malformed item | A liar has the text anyway, and could put it into any field of a valid action, encrypted |
| A deleted record's value | It is part of a signed action in a certified block. It would need a salted hash, as a post has, which is a new format |
| A rescue's shared folder, and PostgreSQL's files | They are the operator's |

**A start after 149 epochs once took 65 s,** on a starved machine. Four real nodes on three cores went through 120 epochs. One was then ready in 6 s after a restart, in 15 s on a copy from the first epoch, and in 12 s without its ledger, one run each. Of the 15 s, 9 went on replaying the blocks. No wait for each epoch showed.
