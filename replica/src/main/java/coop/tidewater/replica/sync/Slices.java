package coop.tidewater.replica.sync;

import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Joins the slices of the answers that are on their way. A peer sends one at a time in each lane. None can be checked until it
 * ends, so all peers share one room.
 */
final class Slices {
    private final Map<Integer, List<Message.Slice>> byPeer = new TreeMap<>();
    private final long roomSlices;
    private final IntPredicate isAwaited;
    private int heldSlices;

    /** @param isAwaited tells the peers that were asked for something, and are not overdue */
    Slices(long roomBytes, IntPredicate isAwaited) {
        this.roomSlices = roomBytes / Message.Slice.MAX_BYTES;
        this.isAwaited = isAwaited;
    }

    /** The answer, if this slice ends it. One that has lost a slice has no bytes, like a refusal: its sender may be honest. */
    Optional<byte[]> join(int peer, Message.Slice slice) {
        if (slice.number() != byPeer.getOrDefault(peer, List.of()).size()) {
            forget(peer);
        }
        List<Message.Slice> held = byPeer.computeIfAbsent(peer, _ -> new ArrayList<>());
        if (slice.number() == held.size()) {
            held.add(slice);
            heldSlices++;
        }
        if (slice.isLast()) {
            forget(peer);
            return Optional.of(Message.Slice.join(held));
        }
        while (heldSlices > roomSlices) {
            forget(leastDeserving());
        }
        return Optional.empty();
    }

    /** Overdue answers lose the room first, or liars that never end theirs could each hold a little less than an honest one needs. */
    private int leastDeserving() {
        return Collections.max(
                byPeer.keySet(),
                Comparator.comparing((Integer peer) -> !isAwaited.test(peer))
                        .thenComparingInt(
                                peer -> byPeer.getOrDefault(peer, List.of()).size()));
    }

    void forget(int peer) {
        List<Message.Slice> held = byPeer.remove(peer);
        heldSlices -= held == null ? 0 : held.size();
    }
}
