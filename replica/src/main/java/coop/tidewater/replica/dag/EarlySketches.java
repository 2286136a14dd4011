package coop.tidewater.replica.dag;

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
public final class EarlySketches {
    /** They cannot be checked yet, so each peer has room of its own. */
    private static final long ALL_PEERS_BYTES = 64 << 20;

    private static final int BYTES_PER_SKETCH = 500;

    private record Early(int peer, CompactEvent sketch) {}

    private final List<Early> kept = new ArrayList<>();
    private final Map<Integer, Long> bytesByPeer = new HashMap<>();

    public void keep(int peer, CompactEvent sketch, int rosterSize) {
        long bytes = BYTES_PER_SKETCH
                + (long) Orphan.BYTES_PER_PARENT * sketch.parentCount()
                + sketch.payload().sizeBytes();
        if (bytesByPeer.merge(peer, bytes, Long::sum) <= ALL_PEERS_BYTES / rosterSize) {
            kept.add(new Early(peer, sketch));
        }
    }

    public void handOver(BiConsumer<Integer, CompactEvent> receiver) {
        kept.forEach(early -> receiver.accept(early.peer(), early.sketch()));
        kept.clear();
        bytesByPeer.clear();
    }
}
