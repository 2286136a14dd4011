package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.UNCHECKED_BYTES;

import coop.tidewater.replica.wire.CompactEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Keeps what peers send who have entered the next epoch before this node. Everything in that epoch descends from these
 * events, and pulling them afterwards would take a round trip for each layer.
 */
public final class NextEpochEvents {
    private record Early(int sender, CompactEvent event) {}

    private final List<Early> kept = new ArrayList<>();
    private final Map<Integer, Long> bytesBySender = new HashMap<>();

    /** They cannot be checked yet, so each sender has room of its own. */
    public void keep(int sender, CompactEvent event, int rosterSize) {
        if (bytesBySender.merge(sender, event.heapBytes(), Long::sum) <= UNCHECKED_BYTES / rosterSize) {
            kept.add(new Early(sender, event));
        }
    }

    public void handOver(BiConsumer<Integer, CompactEvent> receiver) {
        kept.forEach(early -> receiver.accept(early.sender(), early.event()));
        kept.clear();
        bytesBySender.clear();
    }
}
