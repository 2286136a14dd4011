package coop.tidewater.protocol.crypto;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A SHA-256 hash, as four big-endian words. It compares as its bytes do. */
public record Hash(long first, long second, long third, long fourth) implements Comparable<Hash> {
    public static final int BYTES = 32;
    public static final Hash ZERO = new Hash(0, 0, 0, 0);

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    public static Hash of(byte[] message) {
        return of(message, 0, message.length);
    }

    public static Hash of(Encoder message) {
        return of(message.buffer(), 0, message.size());
    }

    public static Hash of(byte[] message, int offset, int length) {
        return Sha256.ofThisThread().of(message, offset, length);
    }

    /** The hash of this one's bytes, followed by those. */
    public Hash chainedWith(byte[] message, int offset, int length) {
        return Sha256.ofThisThread().of(this, message, offset, length);
    }

    public static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    /** The hash that these 32 bytes are, not the hash of them. */
    public static Hash fromBytes(byte[] bytes) {
        MalformedException.require(bytes.length == BYTES, "a hash is 32 bytes");
        return at(bytes, 0);
    }

    /** The same for 32 bytes in a longer array. */
    public static Hash at(byte[] bytes, int start) {
        return new Hash(
                (long) WORD.get(bytes, start),
                (long) WORD.get(bytes, start + Long.BYTES),
                (long) WORD.get(bytes, start + 2 * Long.BYTES),
                (long) WORD.get(bytes, start + 3 * Long.BYTES));
    }

    public static Hash fromHex(String hex) {
        MalformedException.require(hex.matches("\\p{XDigit}{64}"), "a hash is 64 hexadecimal digits");
        return fromBytes(HexFormat.of().parseHex(hex));
    }

    public static Hash decode(Decoder in) {
        return new Hash(in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64());
    }

    public void encode(Encoder out) {
        out.fixed256(first, second, third, fourth);
    }

    public byte[] bytes() {
        var bytes = new byte[BYTES];
        copyTo(bytes, 0);
        return bytes;
    }

    public void copyTo(byte[] into, int start) {
        WORD.set(into, start, first);
        WORD.set(into, start + Long.BYTES, second);
        WORD.set(into, start + 2 * Long.BYTES, third);
        WORD.set(into, start + 3 * Long.BYTES, fourth);
    }

    @Override
    public int compareTo(Hash other) {
        if (first != other.first) {
            return Long.compareUnsigned(first, other.first);
        }
        if (second != other.second) {
            return Long.compareUnsigned(second, other.second);
        }
        return third != other.third
                ? Long.compareUnsigned(third, other.third)
                : Long.compareUnsigned(fourth, other.fourth);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes());
    }
}
