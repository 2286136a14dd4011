package coop.tidewater.replica.wire;

import static coop.tidewater.replica.Tuning.CHAIN_EVENTS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event that a node asks a peer for. */
public record EventRequest(Kind kind, long packedSlot, Hash hash) {
    public enum Kind {
        /** Whatever is in this slot, bare. */
        ANY,
        /** The event with this hash, whole. */
        EXACTLY,
        /** Only the hashes of that event's parents: the asker holds it bare. */
        PARENTS,
        /** What is in this slot, bare, unless it has this hash: the asker has that one, and suspects a fork. */
        OTHER_THAN,
        /** The next events of this slot's creator, bare, as they come, for a short while. See {@code Relays}. */
        AFTER,
        /** The few events before the one with this hash on its creator's chain, newest first. */
        BEFORE;

        private boolean hasHash() {
            return this != ANY && this != AFTER;
        }
    }

    public static EventRequest any(long packedSlot) {
        return new EventRequest(Kind.ANY, packedSlot, Hash.ZERO);
    }

    public static EventRequest exactly(EventRef ref) {
        return new EventRequest(Kind.EXACTLY, ref.packedSlot(), ref.hash());
    }

    public static EventRequest parentsOf(EventRef ref) {
        return new EventRequest(Kind.PARENTS, ref.packedSlot(), ref.hash());
    }

    public static EventRequest otherThan(EventRef ref) {
        return new EventRequest(Kind.OTHER_THAN, ref.packedSlot(), ref.hash());
    }

    public static EventRequest before(EventRef ref) {
        return new EventRequest(Kind.BEFORE, ref.packedSlot(), ref.hash());
    }

    /** What a request for the events before this one is answered with, in that order. */
    public static List<Event> chainBefore(@Nullable Event newest, Hashgraph graph) {
        var chain = new ArrayList<Event>();
        for (Event event = newest;
                chain.size() < CHAIN_EVENTS && event != null && !event.parents().isEmpty(); ) {
            EventRef before = event.parents().getFirst();
            event = before.creator() == event.creator() ? graph.find(before) : null;
            if (event != null) {
                chain.add(event);
            }
        }
        return chain;
    }

    public boolean isExact() {
        return kind == Kind.EXACTLY || kind == Kind.PARENTS;
    }

    public static EventRequest after(EventRef ref) {
        return new EventRequest(Kind.AFTER, ref.packedSlot(), Hash.ZERO);
    }

    public boolean isMetBy(EventRef event) {
        return event.packedSlot() == packedSlot
                && (kind == Kind.ANY || event.hash().equals(hash) == isExact());
    }

    public long round() {
        return Slot.roundOf(packedSlot);
    }

    public EventRef ref() {
        return new EventRef(packedSlot, hash);
    }

    static EventRequest decode(Decoder in) {
        Kind kind = Kind.values()[in.varint(Kind.BEFORE.ordinal())];
        return new EventRequest(kind, Slot.decode(in).packed(), kind.hasHash() ? Hash.decode(in) : Hash.ZERO);
    }

    void encode(Encoder out) {
        Slot.unpack(packedSlot).encode(out.varint(kind.ordinal()));
        if (kind.hasHash()) {
            hash.encode(out);
        }
    }

    /** Spelled out because a record's own would hash the enum's address, and a simulation must repeat exactly. */
    @Override
    public int hashCode() {
        return Long.hashCode(packedSlot * 0x9E3779B97F4A7C15L + hash.first());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof EventRequest want
                && kind == want.kind
                && packedSlot == want.packedSlot
                && hash.equals(want.hash);
    }
}
