# k-28: A removal could lift a ban that had just been made

**Found by** reading. One operation removed a member and lifted a ban. The page looked at the bans just before it signed, but another moderator's could still come first. The command did not look at all.

**Fix,** from version 3. A removal can say that it keeps a ban, and the page and the command send that. `space remove` lifts a ban only with `--lift-ban`. A program's old operation means what it did.

| Option | Against it |
|---|---|
| A new operation | While a network is in version 2, older nodes would take an event with it for a forgery, so one liar could split them from the newer |
| Only a ban's own moderator lifts it | It breaks every program that lifts a colleague's ban |
| **2^40 is added to the member's number** | One of its pages is not fetched ahead, since both versions must count its touches alike |

Under version 2, old and new nodes both answer that form with *no such account*.

**Test.** `ObjectionsTest.aRemovalLiftsNoBanThatOvertookIt` was an expected failure. It now sends the new form, since the old one is also how a ban is lifted on purpose.
