# k-28: A removal can lift a ban that has just been made

**Found by** reading. Open. One operation removes a member and lifts a ban. The page looks at the bans just before it signs, but another moderator's can still come first.

Two fixes were reasoned, and neither was built:

- A new operation. While a network is still in version 2, older nodes would take an event with it for a forgery and newer ones would not, so one liar could split them. Decoding would first have to depend on the version.
- Only a ban's own moderator lifts it, and another first bans anew. That breaks every program that lifts a colleague's ban.

**Test.** `ObjectionsTest.aRemovalLiftsNoBanThatOvertookIt` is expected to fail.
