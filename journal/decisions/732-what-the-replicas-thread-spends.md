# 732. What the replica's thread spends

**The aim** was half of the 0.37 core, or 180 µs an event, that it took on 300 real nodes. **It was missed.** No one part is large.

| Share of the thread's samples, % | 300 real nodes, `c767f615`, in `crashes.json` | One real node among played ones, 2,000 actions a second, with 730 |
|---|---|---|
| Tickets, and certifying: nearly all BLS | 8, 4 | 25, 12 |
| The mempool | 20 | 4 |
| Vouches | 14 | 15 |
| `Hashgraph.add` | 5 | 11 |
| Finding parents: nearly all their fingerprint | 5 | 9 |
| Allowances | 3 | 3 |
| Inventories, repair and pulls | 10 | under 1, but played nodes ask for nothing |

Tips, debts and the honest height are now read from flat tables, repair and the choice of peers make no streams, and older parents are counted a round at a time. Their gain was not measured by itself.
`AdmissionBenchmark` does not show it: an event takes 33 µs there, as [before](622-lean-events.md). The played run took 100 to 130 µs an event both before and after, on crowded cores.

**The next ideas,** none of them built:

- Check only the tickets that some event has as its first choice, and make *that* event invalid if one is forged. That is little over one check a round instead of four, and a sixth of the thread. It changes the rule of validity.
- Hash parents in groups of eight, so that fingerprints can be reused (622).
- To check tickets on another thread would shorten the replica's turns, but free no processor time, which is what the machines lacked.
