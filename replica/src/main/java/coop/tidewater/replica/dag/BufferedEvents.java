package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.MIN_SENDER_BUFFER_BYTES;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.wire.EventRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The events that wait for parents, by slot. Each counts against its sender. An honest peer sends only events whose ancestors
 * all exist, so whatever liars send takes up nobody's room but their own. A full room gives up its highest events for lower
 * ones, so a walk down through missing parents always reaches the bottom, however much lies on the way.
 */
final class BufferedEvents {
    private static final Comparator<BufferedEvent> BY_NAME =
            Comparator.comparing(BufferedEvent::ref, ForkPermits.BY_SLOT);

    private final SlotTable<List<BufferedEvent>> bySlot;
    private final Rota<BufferedEvent> rota = new Rota<>();

    /** Forkers can put thousands in one slot. */
    private final Map<EventRef, BufferedEvent> byName = new HashMap<>();

    private final SenderSums bytesBySender = new SenderSums();
    private final Map<Integer, NavigableSet<BufferedEvent>> byPayer = new HashMap<>();
    private final int[] countByCreator;
    private final long roomBytes;

    BufferedEvents(int rosterSize, long allBytes) {
        bySlot = new SlotTable<>(rosterSize);
        countByCreator = new int[rosterSize];
        roomBytes = Math.max(MIN_SENDER_BUFFER_BYTES, allBytes / rosterSize);
    }

    private boolean hasRoomFor(int sender) {
        return sender == BufferedEvent.FROM_LOG || bytesBySender.of(sender) < roomBytes;
    }

    boolean canMakeRoomFor(int sender, long round) {
        return hasRoomFor(sender) || eventsOf(sender).last().round() > round;
    }

    private NavigableSet<BufferedEvent> eventsOf(int payer) {
        return byPayer.computeIfAbsent(payer, _ -> new TreeSet<>(BY_NAME));
    }

    /** False if its payer has no room left. */
    boolean add(BufferedEvent event) {
        if (event.isWaiting) {
            return true;
        }
        while (!hasRoomFor(event.payer)) {
            if (!canMakeRoomFor(event.payer, event.round())) {
                return false;
            }
            evict(eventsOf(event.payer).last());
        }
        if (at(event.ref().packedSlot()).isEmpty()) {
            bySlot.set(event.ref().packedSlot(), new ArrayList<>(1));
        }
        at(event.ref().packedSlot()).add(event);
        rota.add(event);
        charge(event);
        byName.put(event.ref(), event);
        event.isWaiting = true;
        countByCreator[event.ref().creator()]++;
        return true;
    }

    /** Another sender takes it over if one can, or a liar could be the first to send an honest event, and put it out again and again. */
    private void evict(BufferedEvent event) {
        OptionalInt other = event.otherSenders.stream().filter(this::hasRoomFor).findFirst();
        if (other.isPresent()) {
            refund(event);
            event.payer = other.getAsInt();
            charge(event);
        } else {
            remove(event);
        }
    }

    private void charge(BufferedEvent event) {
        bytesBySender.add(event.payer, event.event.heapBytes());
        eventsOf(event.payer).add(event);
    }

    private void refund(BufferedEvent event) {
        bytesBySender.add(event.payer, -event.event.heapBytes());
        eventsOf(event.payer).remove(event);
    }

    boolean hasAnyBy(int creator) {
        return countByCreator[creator] > 0;
    }

    void remove(BufferedEvent event) {
        if (event.isWaiting) {
            at(event.ref().packedSlot()).remove(event);
            rota.remove(event);
            refund(event);
            byName.remove(event.ref(), event);
            event.isWaiting = false;
            event.awaited.forEach(parent -> parent.hasLostADependent = true);
            countByCreator[event.ref().creator()]--;
        }
    }

    /** @param last sees each event that is dropped */
    void dropBelow(long round, Consumer<BufferedEvent> last) {
        bySlot.dropBelow(round, rivals -> List.copyOf(rivals).forEach(last.andThen(this::remove)));
    }

    void forEachOf(long round, Consumer<BufferedEvent> visitor) {
        bySlot.forEachOf(round, rivals -> rivals.forEach(visitor));
    }

    List<BufferedEvent> at(long packedSlot) {
        return Objects.requireNonNullElse(bySlot.get(packedSlot), List.of());
    }

    @Nullable
    BufferedEvent find(EventRef ref) {
        return byName.isEmpty() ? null : byName.get(ref);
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

    /** Those whose turn it is to be looked at. */
    List<BufferedEvent> next() {
        return rota.next();
    }

    int size() {
        return byName.size();
    }
}
