package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.BUFFER_BYTES;
import static coop.tidewater.replica.Tuning.MIN_SENDER_BUFFER_BYTES;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.wire.EventRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The events that wait for parents, by slot. Each counts against its sender. An honest peer sends only events whose ancestors
 * all exist, so whatever liars send takes up nobody's room but their own.
 */
final class BufferedEvents {
    private final Map<Long, List<BufferedEvent>> bySlot = new LinkedHashMap<>();
    /** Forkers can put thousands in one slot. */
    private final Map<EventRef, BufferedEvent> byName = new HashMap<>();

    private final Map<Integer, Long> bytesBySender = new HashMap<>();
    private final Slowdown slowdown;
    private final long roomBytes;
    private int size;

    BufferedEvents(int rosterSize, Slowdown slowdown) {
        this.slowdown = slowdown;
        roomBytes = Math.max(MIN_SENDER_BUFFER_BYTES, BUFFER_BYTES / rosterSize);
    }

    boolean hasRoomFor(int sender) {
        return sender == BufferedEvent.FROM_LOG || bytesBySender.getOrDefault(sender, 0L) < roomBytes;
    }

    /** False if its sender has no room left. */
    boolean add(BufferedEvent event) {
        if (event.isWaiting) {
            return true;
        }
        if (!hasRoomFor(event.sender)) {
            return false;
        }
        bySlot.computeIfAbsent(keyOf(event.ref().packedSlot()), _ -> new ArrayList<>(1))
                .add(event);
        bytesBySender.merge(event.sender, event.event.heapBytes(), Long::sum);
        byName.put(event.ref(), event);
        event.isWaiting = true;
        slowdown.buffered(event.ref().creator(), 1);
        size++;
        return true;
    }

    void remove(BufferedEvent event) {
        if (event.isWaiting) {
            bySlot.computeIfPresent(keyOf(event.ref().packedSlot()), (_, rivals) -> {
                rivals.remove(event);
                return rivals.isEmpty() ? null : rivals;
            });
            bytesBySender.merge(event.sender, -event.event.heapBytes(), Long::sum);
            byName.remove(event.ref(), event);
            event.isWaiting = false;
            event.awaited.forEach(parent -> parent.hasLostADependent = true);
            slowdown.buffered(event.ref().creator(), -1);
            size--;
        }
    }

    /** Slots differ in bits that a hash table would mostly ignore. An odd factor spreads them, and keeps them apart. */
    private static long keyOf(long packedSlot) {
        return packedSlot * 0x9E3779B97F4A7C15L;
    }

    List<BufferedEvent> at(long packedSlot) {
        return size == 0 ? List.of() : bySlot.getOrDefault(keyOf(packedSlot), List.of());
    }

    @Nullable
    BufferedEvent find(EventRef ref) {
        return size == 0 ? null : byName.get(ref);
    }

    @Nullable
    BufferedEvent find(EventRequest request) {
        if (request.isExact()) {
            return find(request.ref());
        }
        for (BufferedEvent event : at(request.packedSlot())) {
            if (request.isMetBy(event.ref())) {
                return event;
            }
        }
        return null;
    }

    List<BufferedEvent> where(Predicate<BufferedEvent> condition) {
        return bySlot.values().stream().flatMap(List::stream).filter(condition).toList();
    }

    int size() {
        return size;
    }
}
