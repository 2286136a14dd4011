# clients-85: an officer's "Agree" could grant a month's rent that was paid already

Found by a tester, by reading. Twins: clients-50, clients-76, clients-78.

**How it showed.** One officer's vote for a rent stayed open while another of that name was granted, collected and cancelled. "Agree" on the page then granted this month again.

**Cause.** Only the form that sets a rent up had the check.

**Fix.** "Agree" has it too, for any first month that has begun.

**Test.** `treasury.test.ts`, "nor does an officer agree to a rent for a month that is paid".
Seen to fail before the fix.

**Cost.** Officers who do mean to pay a month twice all need the command, with `--from`.
