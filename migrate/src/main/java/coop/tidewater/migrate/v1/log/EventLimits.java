package coop.tidewater.migrate.v1.log;

import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.EventRef;
import coop.tidewater.migrate.v1.protocol.event.Payload;
import coop.tidewater.migrate.v1.protocol.event.Slot;
import coop.tidewater.protocol.crypto.Signature;

/** The rules of validity that an event can be held to by itself. They are the same on every node. */
public final class EventLimits {
    /** A creator's first events of a round may carry payload, and need no other reason. Later ones must help the round. */
    public static final int FREE_EVENTS_PER_ROUND = 24;

    private static final int MIN_PAYLOAD_BYTES = 32 << 10;
    private static final int ALL_PAYLOADS_BYTES = 4 << 20;

    private EventLimits() {}

    public static int maxPayloadBytes(int rosterSize) {
        return Math.clamp(ALL_PAYLOADS_BYTES / rosterSize, MIN_PAYLOAD_BYTES, Payload.MAX_BYTES);
    }

    /** What a payload counts for. Every sound item ends in a signature, and one that is shorter is as much work to refuse. */
    public static long weightBytes(Payload payload) {
        return Math.max(payload.sizeBytes(), (long) payload.count() * Signature.BYTES);
    }

    /** Enough for an honest creator that hears of each witness, of this round and the last, one at a time. */
    public static int maxIndex(int rosterSize) {
        return Math.min(Slot.MAX_INDEX, FREE_EVENTS_PER_ROUND + 2 * rosterSize);
    }

    /** The encoding itself allows only one parent for each creator, in order, and none of a higher round. */
    public static boolean allow(Event event, int rosterSize) {
        EventRef ref = event.ref();
        long[] slots = Event.slotsOf(event.parents());
        int parents = slots.length;
        boolean hasSelfParent = parents > 0 && Slot.creatorOf(slots[0]) == ref.creator();
        boolean continuesItsChain = ref.index() == 0
                ? !hasSelfParent || Slot.roundOf(slots[0]) < ref.round()
                : hasSelfParent && slots[0] == ref.packedSlot() - 1;
        return continuesItsChain
                && ref.creator() < rosterSize
                && (parents == 0 || Slot.creatorOf(slots[parents - 1]) < rosterSize)
                && ref.index() <= maxIndex(rosterSize)
                && weightBytes(event.payload())
                        <= (ref.index() < FREE_EVENTS_PER_ROUND ? maxPayloadBytes(rosterSize) : 0);
    }
}
