# page-14: Another spelling, or a renamed register, opened second accounts

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** "erin park" opened an account beside the unfinished link of "Erin Park". The same register under another name offered to open and pay everybody again.

**Cause.** An unfinished invitation was kept under its name as typed. A register's keys follow from its name, and only lines of that name were searched.

**Fix.** Invitations are found by the folded name. `planRegister` also derives the file's keys under each other register on the steward's statement, and gives the namesakes. The page names them, and its button becomes "They are other people".
Java had the same fault, and has no dialog. It refuses a new register that has all the people of an earlier one with two or more. Refusing any shared name would stop separate lists that have a namesake.

**Tests.** The last two of `web/browser/access-words.test.ts`, and `MoneyTest.namesakesKeepTheirLinksWhenTheRegisterIsSortedOrGrows`.
