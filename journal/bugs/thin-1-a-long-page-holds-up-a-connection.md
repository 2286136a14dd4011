# thin-1: on a thin uplink, a long page of posts held up all other answers on its connection

Found by the check from outside.

**How it showed.** `outside.js run --seed 9161 --nodes 4 --rate 50 --trial texts-in-turn,recall`, and seed 9089, broke `each node gives what the archive holds`: questions about the past met silence for 5 s, or `overloaded`. Nothing was lost or wrong.

**Cause.** That trial writes pages of 3.8 MB, and sets `uplink-megabits = 10`, of which clients get at most 70%. So one page takes at least 4.4 s. The recall asks for four at once, on the connections of its other questions, waits 5 s for any answer, and then asks again.
An answer was sent whole. While it was unsent the connection's other questions waited, or were shed if it also brought actions, and each repeated question added a page.

Seed 9161 was run three times before the fix, on a busy machine (the first two side by side):

| | Answers withheld | Given by no node in time |
|---|---|---|
| as it is | 39 | 12 |
| with the ration of door-10 switched off | 22 | 1 |
| with the ration, and a recall that asks for no whole page of the 15 KB posts | 0 | 0 |

In the first run each node read 2 to 4 MB from the archive in about 90 s, where the ration allows 22, and no sample of it showed a wait. So the ration is not the cause, nor is the line of promises-7. The last two were experiments; the trial is unchanged.

**Fix.** On the WebSocket, blocks and pages of over 32 KiB go in parts, each when the last is out, and other replies go between them (`LongReplies`). Only further questions for blocks and pages wait until they are sent.

**Tests.** `ThinUplinkTest` was the expected failure, and passes. `ReplyPartsTest` has what a lying node may try; each of its cases fails with its check taken out.

**Rerun.** With the trial unchanged, seed 9161 still exited with 1: four answers were withheld, and none lost. The three that it printed were two pages and a block.
There the trial was wrong. Two pages cannot cross that link in the 5 s of one try, and each new try put another behind them. It now waits on for a page or block that it has asked a node for, while parts keep coming and within the same 45 s.
A tester found that a first form of this let the old code pass too. So while a page is on its way, the trial now demands a short answer on that connection every second, at the first try.
With that, 821029b4 withholds 116 answers, and fc9d4110 keeps every promise.

**Cost.** A new frame, 7, which every client of the WebSocket that asks for blocks or pages must read. The Java library and `lab/outside` do; the TypeScript library uses HTTP. The library holds a long reply twice for a moment.
