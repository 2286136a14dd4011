package coop.tidewater.protocol.crypto;

import java.math.BigInteger;
import java.util.HexFormat;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * Which signatures are valid. Libraries disagree at the edges, and a disagreement would fork the state, so the rule is
 * fixed here: S is below the group's order L; A and R are canonical and not of small order; and the cofactored
 * equation [8][S]B = [8]R + [8][k]A holds.
 */
final class Ed25519Rule {
    private static final int ELEMENT_BYTES = 32;
    private static final int WITHOUT_SIGN_BIT = 0x7f;
    private static final int WHOLE_BYTE = 0xff;

    private static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    private static final byte[] FIELD_PRIME = littleEndian(PRIME);
    private static final byte[] GROUP_ORDER =
            littleEndian(BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493")));

    /** The eight points of small order have these five y-coordinates between them. */
    private static final byte[][] SMALL_ORDER_Y = {
        littleEndian(BigInteger.ZERO),
        littleEndian(BigInteger.ONE),
        littleEndian(PRIME.subtract(BigInteger.ONE)),
        HexFormat.of().parseHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
        HexFormat.of().parseHex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
    };

    private Ed25519Rule() {}

    /**
     * Corretto checks the equation without the cofactor, which implies the one with it. So its yes is final, and only
     * its no needs the slower second opinion.
     */
    static boolean accepts(byte[] key, byte[] message, byte[] signature) {
        return isWellFormed(key, signature)
                && (Corretto.verifies(key, message, signature) || holdsCofactored(key, message, signature));
    }

    static boolean isWellFormed(byte[] key, byte[] signature) {
        return compare(signature, ELEMENT_BYTES, WHOLE_BYTE, GROUP_ORDER) < 0
                && isCanonicalAndLarge(key)
                && isCanonicalAndLarge(signature);
    }

    static boolean holdsCofactored(byte[] key, byte[] message, byte[] signature) {
        return Ed25519.verify(signature, 0, key, 0, message, 0, message.length);
    }

    /** The sign bit is non-canonical only where x is 0, and those two points are of small order anyway. */
    private static boolean isCanonicalAndLarge(byte[] point) {
        for (byte[] y : SMALL_ORDER_Y) {
            if (compare(point, 0, WITHOUT_SIGN_BIT, y) == 0) {
                return false;
            }
        }
        return compare(point, 0, WITHOUT_SIGN_BIT, FIELD_PRIME) < 0;
    }

    private static int compare(byte[] number, int offset, int topByteMask, byte[] other) {
        int difference = 0;
        for (int i = ELEMENT_BYTES - 1, mask = topByteMask; i >= 0 && difference == 0; i--, mask = WHOLE_BYTE) {
            difference = (number[offset + i] & mask) - (other[i] & WHOLE_BYTE);
        }
        return difference;
    }

    private static byte[] littleEndian(BigInteger number) {
        var bytes = new byte[ELEMENT_BYTES];
        for (int i = 0; i < ELEMENT_BYTES; i++) {
            bytes[i] = number.shiftRight(Byte.SIZE * i).byteValue();
        }
        return bytes;
    }
}
