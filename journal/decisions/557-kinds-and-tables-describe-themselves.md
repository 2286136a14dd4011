# Kinds of action and tables describe themselves

## The problem

A new action touched twelve product files, and `default ->` branches chose its quota, its memory, its feed, its retries and whether its new key was proved. Adding `PayRequest` showed the danger at once:
its line in the table of retries was lost when that table moved to the client library, and nothing failed. A new table touched ten files.

## Actions

| Option | Against it |
|---|---|
| One enum with a row for each kind | Short, but a kind is then in two files, and so are the halves of its codec |
| An annotation on each record | The decoder would be found by reflection |
| **A `Kind` in each record** | `Operation` grows to some 950 lines. It cannot be split while `Operation.Transfer` is a public name |

Sealed families (`OfAccess`, `InSpace`, `OfFederation`, `OpensAccount`) keep the rules' exhaustive switches short. `KindTest` asks what the compiler cannot: that a kind is listed, documented and known to TypeScript, and that a new key is proved.
`credit` and `payments` still default to none, and the TypeScript codecs are still written by hand.

An action now passes once: `Standing`, `Charge`, its rule, and `Meter` with the `Charge`'s bill. `Meter` and `Charge` used to call each other, and both asked `Prices` what kind of action it was.

## Tables

`StateTable` numbers them, and `State`, the summary, proofs and snapshots go through that list. `Table` and `PieceId.Kind` keep a line each, since they name a column family and a peers' message.

A summary is followed by other data, so later tables cannot be appended to it. They go in front, behind a 0, which is no count of accounts. Today's clients can therefore check proofs from a state with tables that they do not know.
