# page-7: A reference to a treasury was sealed from its officers

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** Officers and the auditor saw "(sealed)", though the guarantees said that a treasury's references are never sealed.

**Cause.** That sentence was about what a treasury pays. A payment to one is sealed for the treasury's own keys, as for any payee.

**What is mended.** The page leaves the reference plain if it can tell that the payee is a treasury: when the payer may read it, or it has no key. Otherwise its dialog says who cannot read it, and how to leave it plain. The guarantees say which payments they mean.

**What is open.** A card does not show that an account is a treasury, or who its officers are, so an ordinary payer cannot know. That needs a card that says so, which changes every card's hash and what strangers learn.
Never sealing for an account with an extension would unseal every member who has two devices. The command and the libraries are unchanged.

**Tests.** The first two of `web/browser/access-words.test.ts`. The second is expected to fail.
