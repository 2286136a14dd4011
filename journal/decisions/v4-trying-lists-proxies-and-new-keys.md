# Trying lists, proxies and new keys

The aims were to take a seat, credits or a vote, to stall the network, to hold two seats, and to make a card more than text. Each fault's test was seen to fail first.

| Fault | Cause | Mended by | Test |
|---|---|---|---|
| A forger stayed seated by putting its new keys into the forged event. A fork likewise cost no pardon | Evidence is heard after the actions, and convicted a key that had just left | The conviction passes to keys that the operator seated in that block | `RekeyingTest.norOneWhoseNewKeys…`, `aForkThatComes…` |
| A forger came back if it had forked first | Only a key's first proof was heard | A forgery ends the reprieve | `norOneWhoForksFirst` |
| One seat on a list of removals saved the others by getting suspended, so that 201 had to vote again | The list applies wholly, and that seat was no longer there | Removing a convicted seat succeeds | `aSeatCannotSave…` |
| 99 operators could stall execution with votes | See below | A price | `HostileOperatorsTest.votesAmong…` |
| A name in Hebrew or Arabic draws the next seat's number into its quotes, wherever text is laid out in both directions | Digits and punctuation follow the last letter's direction | A left-to-right mark ends such a text | `QuotedTextTest` |

## The cost of a vote

99 seats can keep 1,584 proposals open. Each vote sorted and divided all of them, and paid only for its hundred-odd bytes. Times are real, for three blocks of 990 actions in the rules' tests, on a busy machine.
They include the block's one encoding of the record. The rest is calculated, from an allowance of 4 MiB and as much of overdraft.

| | An approval | Votes that one operator can buy | Execution that 99 can take |
|---|---|---|---|
| Before | 505 to 588 µs | 70,000 | an hour |
| One pass, with no sorting | 161 to 212 µs | 70,000 | 20 minutes |
| 4 bytes for each open proposal, alone | | 1,300 | 70 s |
| Both | | 1,300 | 25 s |

An honest operator then still has 650 votes, 20 more an hour, and its reserve, which pays no such price. A limit for each block was not built: the flood would have crowded out honest votes for hours.

## What held

- With all 201 honest proxies in one of the 99 hands, rings of proxies, lists that hide a seat or credits behind a ceiling, and new keys between two approvals, no proposal got over 198 votes (`HostileOperatorsTest`).
- With every budget cut to nothing, operators still revoked, objected, took new keys and voted the budgets back.
- **Simulated, 300 nodes at 8,000 actions a second,** one seed, with stand-in ledgers: 99 left, and came back together under new keys 5 s later. All 136,413 actions got their receipts and every promise held.
  The p99 was 2.9 s, and 1.1 s through the other nodes. That is `workloads/churn.json` with one `leave` of 33%, and the rules allow such a change once a minute.
- **On seven real nodes, from a release and by the guide:** five commands admitted a co-op with its budget and ceiling. A budget passed by three proxies while a fourth seat objected, and not before their time. A deleted machine came back
  with no vote, and the network then went on through it with two others stopped.
- A card of format strings, markup, template code and quotes stayed text in the commands, the metrics and the mail.

## Open

- Two Byzantine holders with 102 silent honest proxies can pass any ceiling or budget. That is what a proxy is, and the guide says whom to name.
- Any operator's action writes the council's whole record again, once in a block. With 99 seats' lists that is 0.8 MB, by calculation. Version 3's record of proposals has the same fault.
