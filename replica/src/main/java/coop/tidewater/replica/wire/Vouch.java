package coop.tidewater.replica.wire;

import static coop.tidewater.protocol.wire.MalformedException.require;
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

    /** A slot usually takes one byte: the step from the creator before, and a low index. The next code announces a slot that is spelled out. */
    private static final int SMALL_INDEXES = 7;

    public static Vouch of(long epoch, List<EventRef> events) {
        List<EventRef> sorted = events.stream()
                .sorted(Comparator.comparingLong(EventRef::packedSlot))
                .toList();
        return new Vouch(epoch, Event.slotsOf(sorted), Event.fingerprintOf(sorted), sorted);
    }

    /** How many nodes check each event, its creator included: one more than can be lying, and some spares. */
    public static int vouchersWanted(Roster roster) {
        return roster.tolerated() + 1 + roster.size() / SEATS_PER_SPARE;
    }

    public boolean isFor(EventRef[] events) {
        return known.isEmpty()
                ? Event.fingerprintOf(events).equals(fingerprint)
                : Arrays.equals(known.toArray(), events);
    }

    void encodeFields(Encoder out) {
        fingerprint.encode(out.varint(epoch));
        out.varint(slots.length);
        long previous = 0;
        for (long slot : slots) {
            if (Slot.roundOf(slot) == Slot.roundOf(previous) && Slot.indexOf(slot) < SMALL_INDEXES) {
                out.varint((Slot.creatorOf(slot) - Slot.creatorOf(previous)) * 8L + Slot.indexOf(slot));
            } else {
                Slot.unpack(slot).encode(out.varint(SMALL_INDEXES));
            }
            previous = slot;
        }
    }

    static Vouch decode(Decoder in) {
        long epoch = in.varint();
        Hash fingerprint = Hash.decode(in);
        int count = in.varint(MAX_EVENTS);
        require(count <= in.remaining(), "the input ends too soon");
        var slots = new long[count];
        long previous = 0;
        for (int i = 0; i < count; i++) {
            int code = in.varint(8 * Slot.MAX_CREATOR + SMALL_INDEXES);
            Slot slot = code % 8 == SMALL_INDEXES
                    ? Slot.decode(in)
                    : new Slot(Slot.creatorOf(previous) + code / 8, Slot.roundOf(previous), code % 8);
            slots[i] = slot.packed();
            require(slots[i] >= previous, "a vouch's slots are out of order");
            previous = slots[i];
        }
        return new Vouch(epoch, slots, fingerprint, List.of());
    }
}
