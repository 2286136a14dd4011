package coop.tidewater.replica.wire;

import static coop.tidewater.replica.Tuning.SEATS_PER_SPARE;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * "I checked every signature in these events myself, and all were good." As in a {@link CompactEvent}, the events are named
 * by slot, with one fingerprint over their hashes, so that the word given for one fork cannot be taken for another.
 *
 * @param slots packed and ascending
 * @param known the events' names if this was not decoded, which spares simulated nodes from hashing them
 */
public record Vouch(long epoch, long[] slots, Hash fingerprint, List<EventRef> known) implements Message {
    public static final int MAX_EVENTS = 4096;

    public static Vouch of(long epoch, List<EventRef> events) {
        List<EventRef> sorted = events.stream()
                .distinct()
                .sorted(Comparator.comparingLong(EventRef::packedSlot))
                .toList();
        return new Vouch(epoch, Event.slotsOf(sorted), Event.fingerprintOf(sorted), sorted);
    }

    /** How many nodes check each event, its creator included: one more than can be lying, and some spares. */
    public static int vouchersWanted(Roster roster) {
        return roster.tolerated() + 1 + Math.ceilDiv(roster.size() / SEATS_PER_SPARE, 2);
    }

    public boolean isFor(EventRef[] events) {
        return known.isEmpty()
                ? Event.fingerprintOf(events).equals(fingerprint)
                : Arrays.equals(known.toArray(), events);
    }

    void encodeFields(Encoder out) {
        fingerprint.encode(out.varint(epoch));
        long topRound = slots.length == 0 ? 0 : Slot.roundOf(slots[slots.length - 1]);
        SlotCodec.encode(slots, topRound, out.varint(topRound));
    }

    static Vouch decode(Decoder in) {
        long epoch = in.varint();
        Hash fingerprint = Hash.decode(in);
        long[] slots = SlotCodec.decodeAscending(in, in.varint(), MAX_EVENTS);
        return new Vouch(epoch, slots, fingerprint, List.of());
    }
}
