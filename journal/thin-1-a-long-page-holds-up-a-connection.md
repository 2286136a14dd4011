# thin-1: on a thin uplink, a long page of posts holds up all other answers on its connection

Found by the check from outside. **It is open.** `ThinUplinkTest` is its expected failure.

**How it showed.** `outside.js run --seed 9161 --nodes 4 --rate 50 --trial texts-in-turn,recall`, and seed 9089, broke `each node gives what the archive holds`: questions about the past met silence for 5 s, or `overloaded`. Nothing was lost or wrong.

**Cause.** That trial writes pages of 3.8 MB, and sets `uplink-megabits = 10`, of which clients get at most 70%. So one page takes at least 4.4 s. The recall asks for four at once, on the connections of its other questions, waits 5 s for any answer, and then asks again.
An answer is sent whole and cannot be called off. While it is unsent the connection's other questions wait (`Caller.isCongested`), or are shed if it also brings actions, and each repeated question adds a page.

Seed 9161 was run three times, on a busy machine (the first two side by side):

| | Answers withheld | Given by no node in time |
|---|---|---|
| as it is | 39 | 12 |
| with the ration of door-10 switched off | 22 | 1 |
| with the ration, and a recall that asks for no whole page of the 15 KB posts | 0 | 0 |

In the first run each node read 2 to 4 MB from the archive in about 90 s, where the ration allows 22, and no sample of it showed a wait. So the ration is not the cause, nor is the line of promises-7. The last two were experiments; the trial is unchanged.

**Left to try.** Send a long answer in pieces between the short ones, or let a page be asked for in parts. Either changes the protocol. Until then, fetch whole pages on a connection of their own, and wait as long as the link needs; an archive waits 20 s.
