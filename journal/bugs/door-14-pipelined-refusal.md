# door-14: a payment that was made was answered "too large, refused"

Found by a review.

**How it showed.** A request with a long body was pipelined behind an action. The first answer on the connection was 413, and the payment went through.

**Cause.** The aggregator answered that head before the router could see that a request was open.

**Fix.** A head that arrives while a request is open closes the connection, ahead of the aggregator.

**Test.** `PipelinedRefusalTest`.

**Cost.** None.
