# clients-32: a newcomer who typed a wrong account number was shut out of her own account

Found by a tester, and by a review as a lead. Twins: clients-20.

**How it showed.** The page waited for that account for good, and offered only "Start again", which destroys the enrolled key.

**Cause.** The wanted number could not be taken back, and only the other screen looked for an enrolment.

**Fix.** "Ask to be enrolled instead" goes back and keeps the key. The waiting screen also looks for an account that has been opened for the key.

**Test.** `web/browser/strangers.test.ts`.

**Cost.** A waiting device makes a read or two more each time that it looks.
