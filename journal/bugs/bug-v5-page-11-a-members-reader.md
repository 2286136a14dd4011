# page-11: A member's reader could not read on the page

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** "You are not a guardian or an officer of that account". A treasury's reader was not listed under "Who has named you".

**Cause.** A treasury names a reader by a mandate, and a member by an entry in their tree. The page looked only for the first.

**Fix.** `Session.isReaderOf` knows both, and a reader gets the balance and the books.

**What is open.** The ledger keeps no list of the accounts that name a reader, so the page says to ask for the number. Such a list would be a new record.

**Tests.** Two in `web/browser/access-words.test.ts`, of which that of the list is expected to fail.
