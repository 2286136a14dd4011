package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each creator has pushed to this node. An honest one pushes all its events to everybody, in order and at its pace,
 * so an event that comes <em>in turn</em> is likely to be everywhere. Any other may have been shown to this node alone.
 */
final class Pushes {
    /** A lost packet holds up about this much of a creator's events, which then come at once. */
    private static final double BURST_SECONDS = 0.4;

    private final Hashgraph graph;
    private final Orphans orphans;
    private final double eventsPerSecond;
    private final long[] newestSlots;
    private final List<TokenBucket> bursts;
    private final TreeMap<Long, EventRef> contested = new TreeMap<>();

    Pushes(int rosterSize, Pace pace, Hashgraph graph, Orphans orphans) {
        this.graph = graph;
        this.orphans = orphans;
        eventsPerSecond = 1000.0 / pace.eventMillis();
        bursts = Stream.generate(TokenBucket::new).limit(rosterSize).toList();
        newestSlots = new long[rosterSize];
        Arrays.fill(newestSlots, -1);
    }

    boolean couldBeNext(EventRef event) {
        return event.packedSlot() > newestSlots[event.creator()];
    }

    /** Notes a push, and tells whether it came in turn. */
    boolean add(CompactEvent sketch, boolean hasRival, long nowMillis) {
        EventRef event = sketch.ref();
        newestSlots[event.creator()] = event.packedSlot();
        if (hasRival) {
            contested.put(event.packedSlot(), event);
        }
        boolean keepsThePace = bursts.get(event.creator())
                .take(1, nowMillis, Budgets.OWN_PACES * eventsPerSecond, BURST_SECONDS * eventsPerSecond);
        return keepsThePace && skipsNothing(sketch);
    }

    private boolean skipsNothing(CompactEvent sketch) {
        if (sketch.parentCount() == 0) {
            return true;
        }
        long before = sketch.parentSlot(0);
        return Slot.creatorOf(before) != sketch.ref().creator()
                || Slot.roundOf(before) < graph.floor()
                || graph.first(before) != null
                || !orphans.at(before).isEmpty();
    }

    /**
     * What a forker pushed for this slot, if another of its events had got there first. The pushed one is what most others
     * hold and name, so it is the best guess for a bare sketch's parent. A wrong guess costs only a pull.
     */
    @Nullable
    EventRef contestedAt(long packedSlot) {
        return contested.get(packedSlot);
    }

    void forgetBelow(long floor) {
        contested.headMap(Slot.pack(0, floor, 0)).clear();
    }
}
