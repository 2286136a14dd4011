# Four leads on the fixes of k-28, k-75 and k-81

**Found by** a tester of those fixes and a second reader of the tests, by reading.

**A removal's touches named the wrong member (mended).** One that keeps bans adds 2^40 to the member's number. `Touches` went by that sum in version 3 too, so it fetched the wrong pages, and could count one too few. It and the rules now ask the same method. The test is `TouchRationTest.aRemovalThatKeepsBansTouchesWhatAnyOtherDoes`, which was seen to fail.

**A removal could decode as another (mended in Java).** A plain one for a number of 2^40 or more came back as one that keeps bans, for another member. Its constructor now refuses that, and `RoundTripsTest` no longer excuses the type. TypeScript still encodes such a number as it is given. No account has one.

**A seated board and its treasury's sealed references (no loss).** What a treasury pays is never sealed. What it is paid is sealed for its own keys and the payer's, never for its officers. Seating deletes no envelope: a folder that has the former key still opens them, and the payer can share them again, as after any recovery. While the treasury has no key, they are sealed only for the payer. This was read, and not run.

**A thief's vote shuts the owner out of her statement (no bug).** That lasts until she objects, as `PrivateDoorTest.aKeyThatIsBeingRemovedStillReadsWhatItNeedsToObject` shows. Her own vote against the thief's key would be the same action, and must shut the thief out.
