package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.replica.host.Note;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Accounts of memory. An event stands against its account until the floor has passed it, and nothing else gives room back. */
final class HeldBytes {
    private final Hashgraph graph;
    private final TreeMap<Long, Map<Integer, Long>> byRound = new TreeMap<>();
    private final Map<Integer, Long> totals = new HashMap<>();

    HeldBytes(Hashgraph graph) {
        this.graph = graph;
    }

    void add(Note charge) {
        int account = charge.account();
        long bytes = charge.bytes();
        byRound.computeIfAbsent(charge.event().round(), _ -> new HashMap<>()).merge(account, bytes, Long::sum);
        totals.merge(account, bytes, Long::sum);
    }

    long of(int account) {
        while (!byRound.isEmpty() && byRound.firstKey() < graph.floor()) {
            byRound.pollFirstEntry().getValue().forEach((payer, bytes) -> totals.merge(payer, -bytes, Long::sum));
        }
        return totals.isEmpty() ? 0 : totals.getOrDefault(account, 0L);
    }
}
