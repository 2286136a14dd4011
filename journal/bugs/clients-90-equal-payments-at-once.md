# clients-90: two equal payments side by side both got a receipt, and one was made

Found by a tester. Twin: clients-26.

**How it showed.** A Java program that paid as the README's example does, for two requests at once and with no fault, had 15 receipts that said done for 10 credits paid.

**Cause.** Two `Member`s of one account took the same number, and in the same millisecond the same expiry. Signing is deterministic, so the two were one action.

**Fix.** In both libraries an expiry's last 14 bits are a mark, which a program counts up from a random start. So the two differ, and one is turned away, as `Member` says. Two separate programs that take one number for equal payments within the same 16 s still have the same mark once in 16,384 times; a reference of its own for each payment rules that out.

**Test.** `MemberTest`, and "equal payments that are signed at once" in `web/test/client.test.ts`. Both were seen to fail before.

**Rerun.** The tester's script passes on five real nodes, at d2ea0727.

**Cost.** An action lapses up to 33 s later.
