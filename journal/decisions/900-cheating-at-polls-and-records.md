# Cheating at polls, elections and records

A model that had not written [polls](850-polls.md), [records](851-records.md) or [the mend for a stranger's rent](../bugs/776-a-strangers-rent.md) read them, and then tried them on real nodes. [901](901-what-was-run-on-polls-records-and-money.md) has the runs. All but the last of these were seen there, and the first five have a test that failed before the mend.

| What happened | Mend |
|---|---|
| **A former board could take a treasury back, years later.** See below | An election closes within 90 days of its call, and is shown |
| **A payment without its booking.** A put whose expiry was given in seconds was *done*, paid 20, and left no record. Such a put also replaced a live one | *Already expired* |
| **A wrong answer.** A running mirror had a stranger's 16 rents among a landlord's claims, and so its arrears, until it next read the whole account. `Dues` took any party that was named for accepted, and the mirror names each party that changes | `receivables` always asks the ledger's list |
| **A leak.** Two strangers with a treasury adopted bylaws on a roll in a private space. The verdicts told them its size, their bylaws stood in that space, and its keeper could no longer clear the roll | An officer must be in the space or on the roll |
| In a closed space, a command that was killed and repeated said that its put had failed, though it was saved | The outbox compares the opened values |
| With a payment and another value, it said that the same was done | It says that the values may differ |
| By reading: the example answered a repeated booking with "Nothing was paid" | It looks first |

By reading too, a seated board's held rents reached the mirror only by its sweep. They are now read at once, which has no test.

## An election that is planted

New bylaws put the next election off until the last can no longer be seated, so that officers cannot overtake one. Each round of new bylaws and a call therefore added 14 days: twelve rounds took seconds, and gave an election that closed in 154 days.
Its two ballots can be cast at once, in a space that nobody else reads. The board then hands over in the ordinary way. `commons account` showed its successors nothing, and abolishing the bylaws would not have helped.

| Option | Against it |
|---|---|
| A handover voids the open elections | Officers who are losing one hand over to each other |
| No change of bylaws during an election | One member could freeze the roll for ever ([850](850-polls.md)) |
| **A call is refused while its close would be over 90 days away** | A planted election can still be seated for 104 days |

An honest caller loses nothing: the call is taken at most 14 days later, and then closes at the same time. For the 104 days, the command and the page now show a treasury's bylaws and called elections without being asked, and new officers can move the money.

## Judged, and left

- Officers who adopt a clique's roll and call its election *before* the members call theirs come first. They could as well have abolished the bylaws.
- Any voter can change a ballot by changing keys. The rules cannot tell that from a recovery, and it still counts once.
- Any member of a space can keep another's roll in use, at 80 bytes for 512 accounts.
- Seating charges the new board beside the room that the bylaws hold for it, so by calculation a full treasury can end 15 KB over its limit.
- A treasury keeps its own key through an election, and that key can read it and spend its quota. The manual now says to replace it.
- A treasury that becomes a plain account keeps its bylaws, and they apply again if it names officers.
- A tenant who cancels a rent and sets up a higher one must be accepted again. So must every tenant after the move from version 1, which the changelog now says.
