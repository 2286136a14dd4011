# upgrade-1: in a private network, a device whose clock was an hour behind could never settle an expired action

Found by `Version2NetworksTest`, whose nodes run days ahead of the command.

**How it showed.** The outbox held a payment that had expired unsent. Each repeat of the command ended in "its fate is not known", and signed nothing. The payment could never be made.

**Cause.** A private node proves that an action is closed only to its account's readers. The client's pass, dated by its own clock, had expired. A read is then refused with `no-pass`, and the client asks for the time. But
an action gets the bare word `expired`, just as without a pass, so the client tried its other keys and gave up.

**Fix.** Both libraries ask for the node's time once after that word too, if they had shown a pass.

**Tests.** `Version2NetworksTest.whatTheOutboxHeldIsPaidOnce`, and `web/test/visit.test.ts`.

**Cost.** Two more round trips for one who resends a closed action of an account that they may not read.
