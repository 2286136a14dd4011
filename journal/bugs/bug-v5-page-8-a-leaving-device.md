# page-8: A device that was being removed was not told so

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** During the delay a closed space looked empty, and a payment waited with "frozen or locked". The device that had asked read "Somebody has asked to lock your account".

**Cause.** Nodes give one reason for all keys that may not act. The page knew only of keys that had left already, and warned of every vote alike.

**Fix.** `Session.leavesAt` follows from the proved access. Every tab, a closed space and a waiting action say that the device is being removed. A vote that only this device's key has cast is named as that. It is still shown, since a thief may have the same key's file.

**Test.** In `web/browser/access-words.test.ts`. `members.test.ts` had demanded "frozen or locked" of such a device, and now demands the true reason.
