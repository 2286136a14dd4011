# history-1: shards came too slowly over a thin link

In the hard seed 8111414 a returning node still lacked its shards of four periods when the simulator's patience ended. Repairs got a fifth of the link however idle that was, and with four seats a shard costs twice its bytes.

| Option | |
|---|---|
| Three fifths while the link is not congested | The seed passed narrowly. It was tuned on the seed that judges it, and not kept |
| A fifth, and whatever gossip leaves while no block or chunk is wanted | Chosen. It uses the `Downloader`'s account of the link, and has no new number |
| Have a peer rebuild the shard even in a small roster | Not tried. It moves half as many bytes again over the peers' uplinks |

Simulated, on that seed's plan: under five fresh seeds two failed before and none does now. Runs that passed before took 77 s, and the five now take 77 to 85. Twelve more fresh seeds pass, as does the seed itself.
On links that are *full* the peers spare only a tenth, and shards can still be late: see [history-15](history-15-long-texts-on-thin-links.md).
