package coop.tidewater.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Writes the one canonical encoding that {@link Decoder} reads. */
public final class Encoder {
    static final VarHandle BIG_ENDIAN_LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    static final VarHandle LITTLE_ENDIAN_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final long TOP_BITS = 0x8080_8080_8080_8080L;

    private byte[] buffer;
    private int size;

    public Encoder() {
        this(128);
    }

    public Encoder(int expectedBytes) {
        buffer = new byte[expectedBytes];
    }

    public static int varintBytes(long value) {
        return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }

    public Encoder octet(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public Encoder flag(boolean value) {
        return octet(value ? 1 : 0);
    }

    public Encoder choice(Enum<?> constant) {
        return varint(constant.ordinal());
    }

    /** A number from 0 to 2^63 - 1: seven bits a byte, lowest first, the top bit set on all but the last. */
    public Encoder varint(long value) {
        if (value >>> 7 == 0 && size < buffer.length) {
            buffer[size++] = (byte) value;
            return this;
        }
        return longerVarint(value);
    }

    /** Without a loop, as in {@link Decoder}. It may write past the number's end. */
    private Encoder longerVarint(long value) {
        if (value >>> 7 * Long.BYTES != 0 || buffer.length - size < Long.BYTES) {
            return varintByBytes(value);
        }
        long word = (value & 0x0fff_ffffL) | (value << 4 & 0x0fff_ffff_0000_0000L);
        word = (word & 0x0000_3fff_0000_3fffL) | (word << 2 & 0x3fff_0000_3fff_0000L);
        word = (word & 0x007f_007f_007f_007fL) | (word << 1 & 0x7f00_7f00_7f00_7f00L);
        int bytes = varintBytes(value);
        LITTLE_ENDIAN_LONG.set(buffer, size, word | (TOP_BITS & ~(-1L << Byte.SIZE * (bytes - 1))));
        size += bytes;
        return this;
    }

    private Encoder varintByBytes(long value) {
        if (value < 0) {
            throw new IllegalArgumentException("a varint cannot be negative: " + value);
        }
        reserve(varintBytes(value));
        byte[] bytes = buffer;
        int end = size;
        long rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            bytes[end++] = (byte) (rest | 0x80);
        }
        bytes[end] = (byte) rest;
        size = end + 1;
        return this;
    }

    public Encoder fixed64(long value) {
        reserve(Long.BYTES);
        BIG_ENDIAN_LONG.set(buffer, size, value);
        size += Long.BYTES;
        return this;
    }

    /** Four at once, as for a hash: the graph writes a million of those a second. */
    public Encoder fixed256(long first, long second, long third, long fourth) {
        reserve(4 * Long.BYTES);
        byte[] bytes = buffer;
        int start = size;
        BIG_ENDIAN_LONG.set(bytes, start, first);
        BIG_ENDIAN_LONG.set(bytes, start + Long.BYTES, second);
        BIG_ENDIAN_LONG.set(bytes, start + 2 * Long.BYTES, third);
        BIG_ENDIAN_LONG.set(bytes, start + 3 * Long.BYTES, fourth);
        size = start + 4 * Long.BYTES;
        return this;
    }

    /** Bytes whose length the reader already knows. */
    public Encoder raw(byte[] bytes) {
        return raw(bytes, 0, bytes.length);
    }

    public Encoder raw(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
        return this;
    }

    /** Passes over bytes that the caller will put in the {@link #buffer()}, and says where they begin. */
    public int skip(int length) {
        reserve(length);
        size += length;
        return size - length;
    }

    /** Bytes behind their length. */
    public Encoder bytes(byte[] bytes) {
        return varint(bytes.length).raw(bytes);
    }

    public Encoder text(String text) {
        return text.isEmpty() ? octet(0) : bytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Elements behind their count, as in {@code out.list(seats, Seat::encode)}. */
    public <T> Encoder list(Collection<T> elements, BiConsumer<? super T, Encoder> encode) {
        varint(elements.size());
        elements.forEach(element -> encode.accept(element, this));
        return this;
    }

    public int size() {
        return size;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer, size);
    }

    /** The buffer itself, good up to {@link #size()} and until the next write. */
    public byte[] buffer() {
        return buffer;
    }

    /** Starts again, keeping the buffer. */
    public Encoder clear() {
        size = 0;
        return this;
    }

    private void reserve(int bytes) {
        if (bytes > buffer.length - size) {
            grow(bytes);
        }
    }

    private void grow(int bytes) {
        buffer = Arrays.copyOf(buffer, Math.max(size + bytes, 2 * buffer.length));
    }
}
