package coop.tidewater.protocol.tree;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A sort of entry in the trees of one kind of owner. Its keys begin with its tag, so each sort is one range.
 *
 * @param keys entries are in the order of these bytes
 */
public record Sort<K, V>(int tag, Owner.Kind ownerKind, Format<K> keys, Format<V> values) {
    public record Format<T>(Function<Decoder, T> decode, BiConsumer<T, Encoder> encode) {
        /** A count of bytes and then those, the highest first, so that numbers sort as their bytes do. */
        public static final Format<Long> NUMBER = new Format<>(Format::decodeNumber, Format::encodeNumber);
        /** Without its length, so that texts with one beginning lie together. It takes all the bytes that are left. */
        public static final Format<String> TEXT = new Format<>(
                in -> new Decoder(new Encoder().bytes(in.raw(in.remaining())).toBytes()).text(TreePage.MAX_KEY_BYTES),
                (text, out) -> out.raw(text.getBytes(UTF_8)));

        /** For entries that only are there. */
        public static final Format<Boolean> NOTHING = new Format<>(_ -> true, (_, _) -> {});

        private static long decodeNumber(Decoder in) {
            int length = in.varint(Long.BYTES);
            long number = 0;
            for (int left = length; left > 0; left--) {
                number = number << Byte.SIZE | in.octet();
            }
            require(number >= 0 && length == lengthOf(number), "a key's number is padded, or longer than 63 bits");
            return number;
        }

        private static void encodeNumber(long number, Encoder out) {
            out.octet(lengthOf(number));
            for (int left = lengthOf(number) - 1; left >= 0; left--) {
                out.octet((int) (number >>> Byte.SIZE * left));
            }
        }

        private static int lengthOf(long number) {
            return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(number), Byte.SIZE);
        }
    }

    public Owner owner(long number) {
        return new Owner(ownerKind, number);
    }

    public byte[] keyBytes(K key) {
        var out = new Encoder(16).octet(tag);
        keys.encode.accept(key, out);
        return out.toBytes();
    }

    /** As a query has it: behind its length, and without the tag. */
    public void encodeKey(K key, Encoder out) {
        byte[] tagged = keyBytes(key);
        out.bytes(Arrays.copyOfRange(tagged, 1, tagged.length));
    }

    public K decodeKey(Decoder in) {
        return Decoder.whole(in.bytes(TreePage.MAX_KEY_BYTES - 1), keys.decode);
    }

    K keyOf(byte[] bytes) {
        return Decoder.whole(bytes, in -> {
            in.skip(1);
            return keys.decode.apply(in);
        });
    }
}
