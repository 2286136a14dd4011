# page-15: A vouched name did not follow to a new device, and nothing said so

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**Cause.** Names are kept only in the browser, and never on the ledger. A device's link goes from the new device to the old, so it cannot bring the name back.

**Fix.** A device without a name, of an account that has had another key, says how to get it: by a request's link from a device that has it, or from the steward. The name still does not follow by itself.

**Test.** In `web/browser/access-words.test.ts`, which also follows that advice.
