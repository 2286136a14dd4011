# Seats have names

**Problem.** `doctor` said to call seat 2, and nothing said who that is.

| Where the card could lie | |
|---|---|
| In the roster | Each change of a contact would end an epoch, and 300 cards would add up to 60 kB to every roster that a client follows |
| Beside the public address, in `Governance` | The libraries of version 3 refuse an unknown byte there, and would stop paying |
| **In the council's record** | Chosen. It is proved like any read, and the operator's action is its signature |

Nobody checks a name, so two seats can have the same one. The number therefore always comes first, and a new operator's key blanks the card.

**It stays text in three steps.** The rules refuse control characters, line breaks and overrides of direction, by a fixed list, since Unicode's categories change with the JDK.
Commands put it in quotes, and replace any quote within. The page uses an isolated `<q>`, and never a link. Metrics carry it as labels of one series, which alerts join, so a
new card does not restart the others. [Trying it](v4-trying-lists-proxies-and-new-keys.md) found one more step.
