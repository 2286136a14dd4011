# page-5: Closing an account said that its monthly payments end

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** A tenant with an accepted rent and a deposit closed her account. The rent went on, and put her in arrears.

**Cause.** Closing ends mandates, and the dialog was older than rents that outlive theirs.

**Fix.** It reads the account's rents and escrows, and says of each what becomes of it.

**Test.** "closing an account names the rent that goes on" in `web/browser/rent-words.test.ts`.
