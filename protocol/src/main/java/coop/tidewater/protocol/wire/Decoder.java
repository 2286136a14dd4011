package coop.tidewater.protocol.wire;

import static coop.tidewater.protocol.wire.MalformedException.require;

import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Reads untrusted bytes. Every value has exactly one encoding, every length has a limit, and nothing is allocated
 * that the input does not pay for; anything else is a {@link MalformedException}.
 */
public final class Decoder {
    /** A reference takes more room than the one byte that may stand for it, so a longer list grows as it is read. */
    private static final int MAX_ELEMENTS_ON_TRUST = 1 << 16;

    private final byte[] input;
    private final int end;
    private int position;
    private int listedElements;

    public Decoder(byte[] input) {
        this(input, 0, input.length);
    }

    public Decoder(byte[] input, int offset, int length) {
        this.input = input;
        this.position = offset;
        this.end = offset + length;
    }

    /** Decodes a value that must take up all of the input. */
    public static <T> T whole(byte[] input, Function<Decoder, T> decode) {
        var in = new Decoder(input);
        T value = decode.apply(in);
        in.finish();
        return value;
    }

    public int octet() {
        require(position < end, "the input ends too soon");
        return input[position++] & 0xff;
    }

    /** An octet so far ahead, without reading it. */
    public int peek(int ahead) {
        return input[position + Objects.checkIndex(ahead, remaining())] & 0xff;
    }

    public boolean flag() {
        int value = octet();
        require(value <= 1, "a flag is neither 0 nor 1");
        return value == 1;
    }

    /** One of a few constants, by its place among them. */
    public <T> T choice(T[] constants) {
        return constants[varint(constants.length - 1)];
    }

    public long varint() {
        if (position < end && input[position] >= 0) {
            return input[position++];
        }
        return longerVarint();
    }

    /** Up to eight bytes are taken at once, since a loop over them would end where the processor does not expect it. */
    private long longerVarint() {
        if (input.length - position < Long.BYTES) {
            return varintByBytes();
        }
        long word = (long) Encoder.LITTLE_ENDIAN_LONG.get(input, position);
        int bits = Long.numberOfTrailingZeros(~word & Encoder.TOP_BITS) + 1;
        if (bits > Long.SIZE || bits / Byte.SIZE > remaining() || (byte) (word >>> (bits - Byte.SIZE)) == 0) {
            return varintByBytes();
        }
        position += bits / Byte.SIZE;
        word &= -1L >>> (Long.SIZE - bits);
        word = (word & 0x007f_007f_007f_007fL) | (word & 0x7f00_7f00_7f00_7f00L) >>> 1;
        word = (word & 0x0000_3fff_0000_3fffL) | (word & 0x3fff_0000_3fff_0000L) >>> 2;
        return (word & 0x0fff_ffffL) | (word & 0x0fff_ffff_0000_0000L) >>> 4;
    }

    private long varintByBytes() {
        long value = 0;
        for (int shift = 0; shift < 63; shift += 7) {
            int octet = octet();
            value |= (long) (octet & 0x7f) << shift;
            if (octet < 0x80) {
                require(octet != 0 || shift == 0, "a number is padded with zeros");
                return value;
            }
        }
        throw new MalformedException("a number is longer than 63 bits");
    }

    /** A varint from 0 to {@code max}. */
    public int varint(int max) {
        long value = varint();
        if (value > max) {
            throw new MalformedException(value + " is over the limit of " + max);
        }
        return (int) value;
    }

    public long fixed64() {
        return (long) Encoder.BIG_ENDIAN_LONG.get(input, skip(Long.BYTES));
    }

    public byte[] raw(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(input, start, start + length);
    }

    /** Appends all that is left. */
    public void copyRestTo(Encoder out) {
        out.raw(input, position, remaining());
        position = end;
    }

    public byte[] bytes(int maxBytes) {
        return raw(varint(maxBytes));
    }

    public String text(int maxBytes) {
        int length = varint(maxBytes);
        if (length == 0) {
            return "";
        }
        byte[] bytes = raw(length);
        var text = new String(bytes, StandardCharsets.UTF_8);
        require(Arrays.equals(bytes, text.getBytes(StandardCharsets.UTF_8)), "a text is not UTF-8");
        return text;
    }

    public <T> List<T> list(int maxCount, Function<Decoder, T> decode) {
        int count = varint(maxCount);
        var elements = new ArrayList<T>(Math.min(count, Math.min(remaining(), MAX_ELEMENTS_ON_TRUST)));
        for (int i = 0; i < count; i++) {
            elements.add(decode.apply(this));
        }
        listedElements += count;
        return Collections.unmodifiableList(elements);
    }

    /** The same for many short elements, which as objects would take fifteen times their bytes. Together they have under 64 KiB. */
    public <T> List<T> packedList(int maxCount, Function<Decoder, T> decode) {
        var starts = new char[varint(maxCount) + 1];
        int first = position;
        for (int i = 1; i < starts.length; i++) {
            var _ = decode.apply(this);
            require(position - first <= Character.MAX_VALUE, "a list is too long");
            starts[i] = (char) (position - first);
        }
        return new PackedList<>(Arrays.copyOfRange(input, first, position), starts, decode);
    }

    /** For a list of which few elements are wanted. Each is copied from the input whenever it is asked for. */
    public List<byte[]> listOfBytes(int maxCount, int maxBytes) {
        var starts = new int[varint(Math.min(maxCount, remaining()))];
        for (int i = 0; i < starts.length; i++) {
            starts[i] = position;
            skip(varint(maxBytes));
        }
        return new AbstractList<>() {
            @Override
            public byte[] get(int index) {
                return new Decoder(input, starts[index], end - starts[index]).bytes(maxBytes);
            }

            @Override
            public int size() {
                return starts.length;
            }
        };
    }

    /** How many elements its lists have made objects of, so far. */
    public int listedElements() {
        return listedElements;
    }

    /** Passes over bytes, and says where they began. */
    public int skip(int length) {
        require(length >= 0 && length <= remaining(), "the input ends too soon");
        position += length;
        return position - length;
    }

    /** How many of the remaining bytes of both are alike at their beginning. */
    public int commonPrefix(Decoder other) {
        int first = Arrays.mismatch(input, position, end, other.input, other.position, other.end);
        return first < 0 ? remaining() : first;
    }

    public int commonSuffix(Decoder other) {
        int most = Math.min(remaining(), other.remaining());
        int alike = 0;
        for (; alike + Long.BYTES <= most; alike += Long.BYTES) {
            long differing = (long) Encoder.BIG_ENDIAN_LONG.get(input, end - alike - Long.BYTES)
                    ^ (long) Encoder.BIG_ENDIAN_LONG.get(other.input, other.end - alike - Long.BYTES);
            if (differing != 0) {
                return alike + Long.numberOfTrailingZeros(differing) / Byte.SIZE;
            }
        }
        while (alike < most && input[end - 1 - alike] == other.input[other.end - 1 - alike]) {
            alike++;
        }
        return alike;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }

    public void finish() {
        require(position == end, "there are bytes left over");
    }
}
