# 024. Membership by ordinary actions, suspension by recorded evidence

These were decided by argument; there is nothing here to time. `MembershipTest` holds each, and replays every one of its
histories from the blocks' bodies alone.

**Operators have accounts.** Propose, approve and enact are ordinary actions, so they get at-most-once and receipts for free. The
alternative, one action that carries 201 signatures, would need them gathered outside the ledger. Enacting is a step of its own,
so that "approvals lacking" is an answer with a receipt. A new operator key gets a new account and loses the old one's approvals.

**The proof of possession is checked when enacting**, after the count of approvals, and a proposal that fails it is dropped. Checked
on arrival, it would let any member make every node spend a pairing; checked when proposed, any one operator.

**Whether an item is forged depends only on its bytes and its event's epoch**, never on the state. A replay, an old key or an expired
action is no forgery, since an honest node cannot know them in time. A fork proof about another epoch is ignored, since an honest node
may carry one over the seam. The price: a fork that is ordered only after its epoch has ended goes unpunished.

**A conviction names a node key, for ever.** So a proof acts once, and a node returns only under a new key. The evidence is in the
block's body, where it can be checked offline. Convicted seats leave together, 2 s after the first conviction and at least 60 s after
the last batch, or with any other change of roster; so liars can end one epoch a minute, and each liar only one. With four seats a liar
stays until another node is admitted. The genesis can switch suspension off.

The tests of cases 5 (first events of two epochs offered as a fork) and 8 (a key rotated while its action is being verified) were
seen to fail with the comparison of the second epoch taken out of `ForkProof`, and that of the key out of `Standing`.
