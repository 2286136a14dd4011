# An action names its history

**Problem.** A rescue gives the numbers of lost accounts, spaces, posts and polls out again, and a signature held in every history of a network ([operate2-1](../bugs/bug-operate2-1-lost-actions-hit-other-things.md)). Version 3 guessed an action's age from its
expiry. That took `LostNumbers`, a list of what each operation names, two sorts of tree entries, a longer life for actions after a rescue, and a second guess in the TypeScript outbox. Three cases stayed wrong: no expiry, a fast clock, and two rescues in a row.

**The old objection** was that a signature's validity must follow from the action's bytes. As a field it does: the signature covers it, and the rules compare it as they compare an expiry.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What names a history | Eight bytes of the restart's hash, in a second format of action | The count of rescues: two rescues from one backup would share it. A field in every action: old programs would stop at the upgrade, and each transfer would grow |
| Where the rules find it | In the `Committee`, which clients derive from the lineage too | In the state: a restart's hash covers its own state root |
| What a client is told | *Expired*, with the usual proof that its number is free | A new standing: every program's handling of "never was, never will be" would have needed a new case. No proof: an enrolment's action lives for 30 days |
| A history that this side does not know | No position, and not final | Final. A Byzantine node could then show a block from before the rescue, call a new action dead, and have it signed twice |
| Restarts under version 3 | They begin no history | Old programs would stop at the upgrade of a network that was once rescued |
| Links | They carry the history. An older one still pays if its account is below the count that the restart noted | Refusing all older links would void every printed code, and every contact on the page |

The TypeScript outbox no longer guesses what a lost action names. Under version 4 it has expired. Under earlier versions the outbox waits until it has, and sends nothing.

**A wrong guess.** `lab/outside`'s trial `rescue` saw five answers that called an open action closed, all within seconds of the restart. The guess was that a client which is shown the restart does not know the next epoch yet, so only later
blocks were let count. The next run had seven. A node does send that epoch. The fault was the recorder's: it signed an action again in place, and judged a second copy's answer by the new bytes. The stricter rule was taken back.

**What else relied on sending the same bytes.** A late node takes a text out of its given-up blocks once that is posted again, and knew it by its salted hash. A post that is signed again has another salt, so the text would have stayed for good.
`RescuePlansTest` showed that. The node now compares the texts.

## The 1,000 retired numbers stay

[Series of numbers](v4-numbers-in-series.md) have since replaced them, and the history in links.

The plan was to delete them, and to write each later account with a suffix from the restart's hash. But a name is made from the bare number in 138 places in Java and 121 in TypeScript, among them the JSON API, the mirror's tables and offline receipts.
All would need the lineage and a read. Programs also keep accounts as numbers, which have no room for a suffix. With the suffix in only some places, an export would not be a valid sheet.
Without either, an old sheet would pay a stranger for the very first lost account. So `RetiredAccounts` stays, and the limit with it: over 1,000 lost accounts, or a second rescue from the same backup.

**Tests.** The three expected failures of `RenumberedTest` pass. They failed under version 3's rule, which `RenumberedInVersion3Test` goes on testing. On real nodes, `web/browser/rescue.test.ts` sends the lost bytes and pays a lost link.

`RescueTest`'s payer signed for the first history for ever, so after the rescue its window filled with expired actions and the test hung. The library was right: it proved each expired, and knew the new history.
The payer now signs such an action again with the same number, which fails if the first took a position after all.
