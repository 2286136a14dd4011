# 531: four wrong answers about history

Each test named here failed before its mend, but for the last, which shows both the miss and the mend.

## An erasure that a rescue gave up

The archive had taken the text out, and the nodes had dropped the page. After the rescue the ledger said that the text was there. Erasing again needs the post's record, and a node would take a record from an archive
only with its text. The archive could not prove the page any more, waited for it for ever, and no later page was released.

A node now checks the record alone. An archive goes past a released page that no longer proves itself if its records are the certified ones, every text in it is true, and no node gives a better one.
Damage still stops it. The mend of the node alone would have left all pruning waiting for one member to erase a post twice. Erasing by the rescue itself was not tried: it would need a ruling that nobody signed.
`GivenUpErasureTest`.

## A complete statement without today's payments

Two clocks of four were 400 days fast for some seconds. Block time never falls, so today's payments were dated next year, and the libraries took that date for proof that this month was over.

| Option | |
|---|---|
| Count lines from the future as this month's | Next month's statement would have them again |
| Refuse all statements while the ledger is ahead | A device with a slow clock would get none, even of last year |
| Refuse only if the period's end, or the first line after it, lies in the future | Chosen. A period without an end always works |

The dates themselves stay wrong. `StatementTest.aPeriodIsNotCalledComplete…`, and `old-statement.test.ts`.

## A space's feed without erasures

An erasure names only its post, so a follower kept texts that a new reader no longer saw. The first idea was to take the space from the record in the erasure's proof. But the rules ignore the proof of a post on the open page,
so an author could have named another space. The node reads the post's record instead, once for each open block, and only for followers of a space. If it has dropped that, every space's feed gets the erasure: one too many harms nobody,
and a feed that waited for an archive would stop with it. `SpaceFeedTest`.

## An audit that passed a false chain of lines

After a gap no block in an archive tells where an account's lines go on from. A proof of each account could be stored with the gap, at over a kilobyte for each, but version 1's archives have none.
So the audit collects those chains, and has the nodes prove them. If they cannot, it says that the chains are the archive's own word. `ReleaseVoteTest.theNodesExposeAFalseChainAfterAGap`.
