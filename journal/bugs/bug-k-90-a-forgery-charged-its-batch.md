# k-90: Honest connections paid for the time that another's forgery took

Mended in part. **Found by** the benchmarks ([824](../decisions/824-what-a-backlog-waits-for.md)).

**Cause.** A forgery spoils the joint equation of its batch, and the batch's time was charged evenly to all that had an action in it. So a stranger could lower others' standing in the fair queue.

**Fix** (`PooledSignatures`). In a spoilt batch an action costs no more than in the last clean one. The forger pays its fine, as before. It is not charged the rest as well, since it may be an honest gateway.

**Test.** `PooledSignaturesTest.aForgeryCostsNoOtherTurnItsTime` was an expected failure. It now begins with a clean batch, and was seen to fail so too. The gain was not measured on real nodes.

**Open.** The node still spends that time, which `BatchVerifier` keeps near that of checking one by one. Only the check tells a forgery, and in the benchmarks they come through the gateways, among good actions. Torsion and long names are [paid for by their sender](bug-k-84-floods-that-stay.md).
