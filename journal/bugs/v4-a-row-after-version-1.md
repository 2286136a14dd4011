# A row repeated a request that version 1 had paid

**Cause.** Version 1 paid a link by a plain transfer, which left no record. [k-17](bug-k-17-a-forgotten-request.md) called this beyond repair, since a
monthly payment by hand is the same bytes. That shows only that nobody but the payer can decide. The payer can still be asked.

**Fix.** Before a new run, both libraries search the payer's proved statement, up to a day after version 1 ended, for a plain transfer on a row's terms.
If there is one, nothing is sent, and the command and the page list the rows. Officers hear it before they approve. The payer's word is the one that
exists for all that older versions lost: the run's name ends in `(checked)`.

Nobody is asked about a row that goes to a debt, or whose terms the ledger has recorded since. So a monthly "Dues" is asked about once.
The lines of rows and collections bear names too, and do not count.

| Other option | Against it |
|---|---|
| The ledger answers *cannot tell*, as for an old link | It knows nothing of those transfers, and a row has no date. So it would leave out every wage with a reference that an older program sends, on every network that began in version 1, for ever |
| The same, with a flag that new libraries set | The same for older programs |
| Write the marks at the upgrade | Nodes do not hold old blocks |
| Leave the row out, and pay the others | The run's root binds its rows, and only the ledger can skip one |
| Search the whole statement, as for a link | A treasury's has millions of lines. The search starts from a proof of the account just after version 1 |

**Cost.** On such a network, each new run with references reads the payer's lines of version 1. Other networks and runs read nothing more. If no node gives
those lines, as after a vote has released them, such a run needs the word. A program that signs its own batches, or uses an older library, is not stopped.

## Tests

The expected failure in `LostRecordsTest` was wrong. Its town was founded in version 4, so it demanded that any transfer stop a later row on its terms,
such as next month's wage. `Version1NetworksTest.norByARowUntilItsPayerSaysThatItIsOwedAnew` and `version-1.test.ts` replace it. They carry over a network
that the real version 1 left, and use the command, the TypeScript library and the page. Without the search, each paid the row.
