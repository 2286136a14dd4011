# 662: a seal releases, and what that broke

Nodes now drop what is sealed. Archives count only if a vote requires some, and then as a further condition. All figures are simulated unless they say otherwise.

## Faults found before the release went in

| Found by | Fault | Mend |
|---|---|---|
| Random seeds 22 and 621219 | A seat that was removed and admitted again still counted as a holder. It can come back to another place, and so with the wrong shard | An admission strikes its id from every seal. That reads all periods in one block: half a million after a year |
| 4% of the disasters; `LedgersBehindTheirLogsTest` | Most disks are lost, and one node has everything whole. It could code the others' shards only if it had the edition's contents, and if no text had been erased since | Doubts, below |
| `SealedHistoryTest`, seed 4 | After a rescue one honest seat still had the old edition and four a later one, while two were silent. No claim got five | A seat goes over to the largest claim that more seats make than can be lying |
| `HostileArchiveUseTest` | With 64 threads for old reads, a stranger drew 14 MB/s against a ration of 5 | 16 threads again. By arithmetic that is 100 old reads a second for each node over the wide area |

## Doubts

A seat that has failed six times to get a sealed period says so. Once more have than can be lying, the period is coded anew from whole copies. A seat without one borrows the blocks and pages from any peer, and checks them.

| Other option | Why not |
|---|---|
| A seat takes its hold back | Liars could turn theirs on and off, and have all history coded again and again |
| The one whole copy makes the sealed digest again | An erased text cannot be coded again |
| A node that comes back fetches released history up to its `history` | The best slack for small networks, where every node would then have everything. It needs the protocols for gaps to go on without waiting. Not built |

So after every disk has been replaced once, no node has old history whole, and it rests on the shards alone. The disasters spare the shards when their keeper has no whole copy.

## When lines are cut

Blocks are released with their lines, which were cut at a quarter of the height. A quiet network then released nothing for hours. They are now also cut by time: 5 ms times the square of the number of periods, from 30 s to three hours.
The price is some 300 periods of lines in a busy network's first day, each two round trips for an old statement.

## The archiver stays as it is

Each of its six threads keeps a promise that has a test, most of them for history that a vote has let go. They can go only with that vote. So the code for history has grown by half instead of shrinking.

## Trials

- **Seven real nodes on four busy cores, one run** (`outside.js run --seed 5 --seconds 60 --rate 100 --set 'event-millis = 150' --trial no-archive`). They kept 1 MB each and had no archive. All disks were replaced, two at a time.
  A forger was convicted and seated again, and then two nodes lost their shards. Every block and page, and the sampled receipts and statements, were still given. A new disk took 77 to 113 s to say `serving`, most of it for its shards.
  Two earlier tries without that setting were stopped before any fault: the checking client could not keep up with a pairing for every block.
- **300 random seeds:** two failed. In 621028 all clocks leapt three days, and a period that was given up waited for a block time that stood still. It now stays open.
  In 621261 the audit forgot that an upgrade takes a checkpoint, and missed a released block.
- Not done: 16 real nodes, 20,000 seeds, `long-run.json`, old reads over the wide area, and the cost of coding at the peak beyond its cap.
