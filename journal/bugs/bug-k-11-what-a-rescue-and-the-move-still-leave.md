# k-11, k-10, k-55, k-57 and k-61: what a rescue and the move still leave to people

All five were found by reading the journal.

**k-11. The page lists only 500 lost lines, and an outbox resends only about 200 lost actions.** The outbox is mended. Its one note was written anew for each receipt, and so dropped the oldest. It now moves them to pages, and after a rescue reads those back to the first that has a receipt which still holds.
That takes about 1 kB for each action, for good. `web/test/receipt-book.test.ts` was seen to fail without it. The page kept only its newest 500 lines, and fewer after a gap. It now files every line that it fetches in the browser's database, at about 0.5 kB each,
and compares all of those with the new history. Carol's part of `web/browser/rescue.test.ts` shows it.

**k-10** has [its own entry](bug-k-10-lines-behind-a-gap.md).

**k-57** has [its own entry](bug-k-57-nobody-saved-the-last-block.md).

**k-61. A client whose roster has mostly retired needs the restart's hash from a person.** What it is shown is just what the retired keys could forge, so any rule that follows it by itself would follow them too. The
same holds where the lost branch's clocks ran ahead: an abandoned restart stays certified, and only time tells the two apart. That client goes over once the true history has passed the time that it saw.
`RescuedClientTest.aRestartThatRetiredKeysCouldHaveMade…` holds the limit. We looked for anything else that such a client holds. Its nodes' addresses prove nothing, since it cannot authenticate a node, and the keys that it still trusts have signed nothing in the true history. So only a person can tell it.

**k-55. The move paused for up to 81 s on starved machines.** That is a matter of speed, and was not measured again.
