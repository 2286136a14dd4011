# 432. A first visit after many rosters

**The problem.** A new device follows every change of roster from the genesis. After 50 changes at 300 seats that was 2.8 MB, which the node read from its disk on the thread that serves
all clients, and 5.8 s on a slow phone with a perfect link ([302](302-a-quick-start-on-a-phone.md)).

**The change.** A frame holds only the seats that changed. The client builds the roster and checks its hash as before, so nothing new is believed. The node keeps these small frames in memory.
`npx playwright test start.bench --project benchmark` in `web/` counts 79,548 bytes, of which 55,600 are the genesis. On a link of 5 Mbit/s that is 4.4 s less, by arithmetic.

**It hardly shortens the processor's part,** which is one certificate for each change. In Node, on a busy machine, each takes 8 ms to add 201 keys, 4 to hash the header to the curve and 21 to verify.

| Not built | Why |
|---|---|
| Skip to the newest roster if a third of the old one has signed it, as Tendermint's light client does | Unsound here. Nobody has vouched for the new keys in that sum, and a rogue one cancels all the others. |
| One product of pairings for all the changes | It saves about 14 ms of those 33. Keys of rosters that are not yet verified would enter the pairing, and the signatures would need random weights, or a receipt's file could keep two false ones that cancel. |
| A recent roster in the page | The bundle would no longer be the same for every network and day, which is what lets anyone check a host. |
