# 300. What a client believes of a refusal, and of an old answer

**The problem.** A member paid 200 for 100, and a new device was shown the founding balance as proved. Each test named here was
run on b8db2d5, and failed there.

## A refusal

The Java library believed a refusal from more than two thirds of the nodes *that it knew*, which may be one. Reading every path on
which an action is forgotten found four more:

| Path | Now |
|---|---|
| A node sends the client's own code `unreachable`, which means "nothing was sent" | it counts as a forgery |
| `commons send` reaches nobody, and deletes an action that was sent before | only a receipt or a proved expiry deletes it |
| `Member.act` in TypeScript fails without handing over the action, so the caller can only act again | `OutcomeUnknown` holds it |
| The member does not heed "do not repeat" | the same command takes the earlier action up; the page refuses the same thing while it is in doubt |

Enough refusals still end the asking, but as an unknown outcome. Proving a refusal was the other option, and is not possible: a wrong key
may be right in the next block. The price is that a member who wants the same payment twice must first learn what became of the first. Two
commands that run at the same time are both meant, and a lock on the file tells them from a repeat. (`FalseNodeTest`, `LyingNodeTest`, `client.test.ts`)

## An old answer

Blocks come every few seconds even when nothing happens, so an answer over 30 s old is suspect. But a replay, a stalled network and a clock that is
ahead look exactly alike from the device. Asking two nodes every time would double the reads and still need the clock when both lie. So the client asks up to
five nodes, for up to 3 s, and then fails with the newest answer and its age. The command shows that answer only with `--accept-old`, and the page
greys it and says why.

Signing goes on regardless: an old answer can at worst give a number that is taken. The expiry counts from the later of the two clocks. Block time
that has jumped ahead stands still, so that expiry alone would repeat, and a replay could again pass off an old receipt; some of the device's clock is added.

Number 2^62 - 1 was first mended in the clients, by counting on in the widest gap (0d6feaf, "Acknowledge a taken action to clients that ask..."). That
left a thief able to retire every number, so it was removed in favour of a ceiling in the ledger ([321](321-used-numbers-in-pages.md)).

## A statement, and a finished run

Issued credits were missing because an *enact* named only a proposal's number. It now repeats the change, so its receipt proves the line alone. The other way was a second
receipt, of the proposal, which may be a week older than any block that a node keeps.

A finished run now exits with 1. Exiting with 0 suits a script that retries, but such a script cannot pay twice either way, and a monthly job that pays
nobody must be noticed. (`SheetsTest`)
