package coop.tidewater.migrate.v1.protocol.event;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * An event's place: its creator's index in the roster, its round, and its index among that creator's events of that
 * round. Two different events signed for one slot are a fork.
 *
 * <p>Where hundreds of slots are handled for each event they are {@linkplain #packed() packed} into longs, which
 * sort by round, then creator, then index.
 */
public record Slot(int creator, long round, int index) implements Comparable<Slot> {
    public static final int MAX_CREATOR = (1 << 12) - 1;
    public static final int MAX_INDEX = (1 << 12) - 1;
    public static final long MAX_ROUND = (1L << 39) - 1;

    public Slot {
        require(creator >= 0 && creator <= MAX_CREATOR, "a slot's creator is out of range");
        require(round >= 0 && round <= MAX_ROUND, "a slot's round is out of range");
        require(index >= 0 && index <= MAX_INDEX, "a slot's index is out of range");
    }

    public boolean isWitness() {
        return index == 0;
    }

    public long packed() {
        return pack(creator, round, index);
    }

    public static long pack(int creator, long round, int index) {
        return round << 24 | (long) creator << 12 | index;
    }

    public static Slot unpack(long packed) {
        return new Slot(creatorOf(packed), roundOf(packed), indexOf(packed));
    }

    public static int creatorOf(long packed) {
        return (int) (packed >>> 12) & MAX_CREATOR;
    }

    public static long roundOf(long packed) {
        return packed >>> 24;
    }

    public static int indexOf(long packed) {
        return (int) packed & MAX_INDEX;
    }

    public static Slot decode(Decoder in) {
        return new Slot(in.varint(MAX_CREATOR), in.varint(), in.varint(MAX_INDEX));
    }

    public void encode(Encoder out) {
        out.varint(creator).varint(round).varint(index);
    }

    @Override
    public int compareTo(Slot other) {
        return Long.compare(packed(), other.packed());
    }

    @Override
    public String toString() {
        return "c" + creator + "r" + round + "." + index;
    }
}
