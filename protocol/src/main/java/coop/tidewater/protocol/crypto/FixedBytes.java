package coop.tidewater.protocol.crypto;

import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A key or signature as it travels. Only its length is checked: whether it is any good shows when it is used. */
public abstract sealed class FixedBytes permits PublicKey, Signature, BlsPublicKey, BlsSignature, BlsShare {
    final byte[] bytes;

    FixedBytes(byte[] bytes, int length, String what) {
        if (bytes.length != length) {
            throw new MalformedException(what + " is " + length + " bytes, not " + bytes.length);
        }
        this.bytes = bytes;
    }

    static byte[] parseHex(String hex) {
        try {
            return HexFormat.of().parseHex(hex);
        } catch (IllegalArgumentException e) {
            throw new MalformedException("expected pairs of hexadecimal digits");
        }
    }

    public final byte[] bytes() {
        return bytes.clone();
    }

    public final void copyTo(byte[] into, int start) {
        System.arraycopy(bytes, 0, into, start, bytes.length);
    }

    public final void encode(Encoder out) {
        out.raw(bytes);
    }

    @Override
    public final boolean equals(@Nullable Object other) {
        return other instanceof FixedBytes that && getClass() == that.getClass() && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public final int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public final String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
