package coop.tidewater.replica.dag;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.wire.EventRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The events that wait for parents. Each counts against the peer that brought it. An honest peer brings only events
 * whose ancestors all exist, so whatever liars send takes up nobody's room but their own.
 */
final class Orphans {
    private static final long ALL_PEERS_BYTES = 256 << 20;
    private static final long MIN_PEER_BYTES = 6 << 20;

    private final Map<Long, List<Orphan>> bySlot = new LinkedHashMap<>();
    private final Map<Integer, Long> bytesByBringer = new HashMap<>();
    private final long maxPeerBytes;
    private boolean holdsTheGraph;
    private int size;

    Orphans(int rosterSize) {
        maxPeerBytes = Math.max(MIN_PEER_BYTES, ALL_PEERS_BYTES / rosterSize);
    }

    /** On a node that follows blocks, every event above the floor waits here, and a busy peer's need more room. */
    void holdTheGraph(boolean does) {
        holdsTheGraph = does;
    }

    private long roomBytes() {
        return holdsTheGraph ? 2 * maxPeerBytes : maxPeerBytes;
    }

    /** False if its bringer has no room left. */
    boolean add(Orphan orphan) {
        if (orphan.isWaiting) {
            return true;
        }
        if (orphan.bringer != Orphan.FROM_LOG && bytesByBringer.getOrDefault(orphan.bringer, 0L) >= roomBytes()) {
            return false;
        }
        bySlot.computeIfAbsent(keyOf(orphan.sketch.ref().packedSlot()), _ -> new ArrayList<>(1))
                .add(orphan);
        bytesByBringer.merge(orphan.bringer, orphan.weightBytes(), Long::sum);
        orphan.isWaiting = true;
        size++;
        return true;
    }

    void remove(Orphan orphan) {
        if (orphan.isWaiting) {
            bySlot.computeIfPresent(keyOf(orphan.sketch.ref().packedSlot()), (_, rivals) -> {
                rivals.remove(orphan);
                return rivals.isEmpty() ? null : rivals;
            });
            bytesByBringer.merge(orphan.bringer, -orphan.weightBytes(), Long::sum);
            orphan.isWaiting = false;
            size--;
        }
    }

    /** Slots differ in bits that a hash table would mostly ignore. An odd factor spreads them, and keeps them apart. */
    private static long keyOf(long packedSlot) {
        return packedSlot * 0x9E3779B97F4A7C15L;
    }

    List<Orphan> at(long packedSlot) {
        return size == 0 ? List.of() : bySlot.getOrDefault(keyOf(packedSlot), List.of());
    }

    @Nullable
    Orphan find(EventRef ref) {
        for (Orphan orphan : at(ref.packedSlot())) {
            if (orphan.sketch.ref().equals(ref)) {
                return orphan;
            }
        }
        return null;
    }

    /**
     * Makes each of these orphans' creators the sponsor of all the orphans that it waits for, however far down. Where
     * several wait for the same one, the first in the list gets it.
     */
    void responsor(List<Orphan> roots) {
        var seen = new HashSet<Orphan>();
        var stack = new ArrayDeque<Orphan>();
        for (Orphan root : roots) {
            for (Orphan orphan = root; orphan != null; orphan = stack.pollLast()) {
                if (seen.add(orphan)) {
                    orphan.sponsor = root.sketch.ref().creator();
                    for (EventRequest want : orphan.awaited) {
                        at(want.packedSlot()).stream()
                                .filter(parent -> want.isMetBy(parent.sketch.ref()))
                                .forEach(stack::add);
                    }
                }
            }
        }
    }

    List<Orphan> where(Predicate<Orphan> condition) {
        return bySlot.values().stream().flatMap(List::stream).filter(condition).toList();
    }

    int size() {
        return size;
    }
}
