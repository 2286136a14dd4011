package coop.tidewater.migrate.v3.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Which of 65,536 consecutive posts are erased. A few are listed by their places, two bytes each; from 4,096 on there is a
 * bit for every post. So the record never has over 8 KiB, whatever is erased.
 */
public final class Erasures implements StateRecord {
    public static final int POSTS = 1 << 16;
    public static final Erasures NONE = new Erasures(new byte[0]);
    private static final int BITMAP_BYTES = POSTS / Byte.SIZE;

    private final byte[] places;

    private Erasures(byte[] places) {
        this.places = places;
    }

    /** The number of the record that tells of this post. */
    public static long numberFor(long post) {
        return post / POSTS;
    }

    public boolean has(long post) {
        int place = (int) (post % POSTS);
        if (places.length == BITMAP_BYTES) {
            return (places[place / Byte.SIZE] >> (place % Byte.SIZE) & 1) == 1;
        }
        int index = firstAtLeast(place);
        return index < places.length && placeAt(index) == place;
    }

    /** For a post that is not erased yet. */
    public Erasures with(long post) {
        int place = (int) (post % POSTS);
        if (places.length + Character.BYTES >= BITMAP_BYTES) {
            BitSet erased = toBits();
            erased.set(place);
            return new Erasures(Arrays.copyOf(erased.toByteArray(), BITMAP_BYTES));
        }
        int index = firstAtLeast(place);
        return new Erasures(ByteBuffer.allocate(places.length + Character.BYTES)
                .put(places, 0, index)
                .putChar((char) place)
                .put(places, index, places.length - index)
                .array());
    }

    /** A bit for each place. */
    public BitSet toBits() {
        if (places.length == BITMAP_BYTES) {
            return BitSet.valueOf(places);
        }
        var erased = new BitSet();
        for (int index = 0; index < places.length; index += Character.BYTES) {
            erased.set(placeAt(index));
        }
        return erased;
    }

    private int firstAtLeast(int place) {
        int index = 0;
        while (index < places.length && placeAt(index) < place) {
            index += Character.BYTES;
        }
        return index;
    }

    private int placeAt(int index) {
        return (places[index] & 0xff) << Byte.SIZE | (places[index + 1] & 0xff);
    }

    public static Erasures decode(Decoder in) {
        byte[] places = in.bytes(BITMAP_BYTES);
        require(places.length % Character.BYTES == 0, "an erased post's place has two bytes");
        return new Erasures(places);
    }

    @Override
    public void encode(Encoder out) {
        out.bytes(places);
    }
}
