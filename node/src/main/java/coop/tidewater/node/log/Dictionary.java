package coop.tidewater.node.log;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The events that one segment has mentioned lately. A parent is spelled out the first time. After that it is a bit, if it is of the round
 * before its child, and otherwise its creator and age. No segment refers to another, so any can be deleted.
 */
final class Dictionary {
    private static final int SPELLED_OUT = 0;

    /** A parent that is no longer found is spelled out again. So is one whose fork was mentioned after it. */
    private static final int REMEMBERED_ROUNDS = 16;

    private record Placed(int place, EventRef parent) {}

    /** By round and creator. It is asked a million times a second, so it is no hash table. */
    private final @Nullable EventRef[][] mentioned = new EventRef[REMEMBERED_ROUNDS][0];

    /** Of the last event. It is spelled out whenever it changes. */
    private EpochId epoch = EpochId.first(Hash.ZERO);

    void write(Event event, Encoder out) {
        boolean isSameEpoch = event.epochId().equals(epoch);
        epoch = event.epochId();
        out.flag(isSameEpoch);
        if (!isSameEpoch) {
            epoch.encode(out);
        }
        event.slot().encode(out);
        DrawTicket.encodeOptional(event.ticket(), out.varint(event.timeMillis()));
        event.signature().encode(out);
        writeParents(event.parents(), event.round(), out);
        event.payload().encode(out);
        mention(event.ref());
    }

    Event read(Decoder in, Hash network) {
        epoch = in.flag() ? epoch : EpochId.decode(in);
        Slot slot = Slot.decode(in);
        long timeMillis = in.varint();
        Optional<DrawTicket> ticket = DrawTicket.decodeOptional(in);
        Signature signature = Signature.decode(in);
        List<EventRef> parents = readParents(in, slot.round());
        Event event =
                Event.create(network, epoch, slot, parents, timeMillis, ticket, Payload.decode(in), _ -> signature);
        mention(event.ref());
        return event;
    }

    /** The bits, and then the other parents with their places in the list. The first is one of those, since it may be out of order. */
    @SuppressWarnings("ReferenceEquality") // Only a short cut.
    private void writeParents(List<EventRef> parents, long round, Encoder out) {
        @Nullable EventRef[] before = rowOf(round - 1);
        var bits = new byte[Math.ceilDiv(before.length, Byte.SIZE)];
        var others = new ArrayList<Placed>();
        int place = 0;
        int highest = -1;
        for (EventRef parent : parents) {
            // The usual parent is the next creator's, and is then not even fetched from memory.
            int creator = highest + 1 < before.length && before[highest + 1] == parent ? highest + 1 : parent.creator();
            if (place > 0 && creator > highest && isAt(creator, before, parent)) {
                bits[creator / Byte.SIZE] |= (byte) (1 << (creator % Byte.SIZE));
                highest = creator;
            } else {
                others.add(new Placed(place, parent));
            }
            place++;
        }
        out.bytes(bits).varint(others.size());
        for (Placed other : others) {
            writeParent(other.parent, round, out.varint(other.place));
        }
    }

    private List<EventRef> readParents(Decoder in, long round) {
        var parents = new ArrayList<EventRef>();
        BitSet.valueOf(in.bytes(Slot.MAX_CREATOR)).stream()
                .forEach(creator -> parents.add(mentionedAt(round - 1, creator)));
        for (int others = in.varint(Slot.MAX_CREATOR + 1); others > 0; others--) {
            parents.add(in.varint(parents.size()), readParent(in, round));
        }
        return parents;
    }

    private void writeParent(EventRef parent, long childRound, Encoder out) {
        if (parent.round() <= childRound && isAt(parent.creator(), rowOf(parent.round()), parent)) {
            out.varint(1 + childRound - parent.round()).varint(parent.creator());
        } else {
            mention(parent).encode(out.varint(SPELLED_OUT));
        }
    }

    private EventRef readParent(Decoder in, long childRound) {
        long age = in.varint();
        return age == SPELLED_OUT
                ? mention(EventRef.decode(in))
                : mentionedAt(1 + childRound - age, in.varint(Slot.MAX_CREATOR));
    }

    private @Nullable EventRef[] rowOf(long round) {
        return mentioned[Math.floorMod(round, REMEMBERED_ROUNDS)];
    }

    private static boolean isAt(int creator, @Nullable EventRef[] row, EventRef ref) {
        return creator < row.length && ref.equals(row[creator]);
    }

    private EventRef mentionedAt(long round, int creator) {
        EventRef ref = creator < rowOf(round).length ? rowOf(round)[creator] : null;
        if (ref == null) {
            throw new MalformedException("a parent was never mentioned");
        }
        return ref;
    }

    private EventRef mention(EventRef ref) {
        int row = Math.floorMod(ref.round(), REMEMBERED_ROUNDS);
        if (ref.creator() >= mentioned[row].length) {
            mentioned[row] = Arrays.copyOf(mentioned[row], ref.creator() + Byte.SIZE);
        }
        mentioned[row][ref.creator()] = ref;
        return ref;
    }
}
