# door-3: one seat's address could take over the links between honest nodes

Found by a review.

**How it showed.** Whoever held a seat's address passed each node's call on to another node. Each such connection replaced a sound link, and then carried a byte a second. No payment was made.

**Cause.** A link was named by whichever seated key answered, and the newer link won.

**Fix.** The caller hangs up, before its hello, if another seat answers than the one it called.

**Test.** `CallsPassedOnTest`.

**Cost.** None.
