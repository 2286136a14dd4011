package coop.tidewater.protocol.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Optional;

/** The signature rule as written, in schoolbook arithmetic. It also makes signatures that no library would. */
final class SlowCurve {
    static final BigInteger P = TWO.pow(255).subtract(BigInteger.valueOf(19));
    static final BigInteger L = TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    static final BigInteger EIGHT = BigInteger.valueOf(8);
    static final BigInteger D = divide(BigInteger.valueOf(-121_665), BigInteger.valueOf(121_666));
    static final Point IDENTITY = new Point(ZERO, ONE, ONE);
    static final Point BASE =
            decode(bytes(divide(BigInteger.valueOf(4), BigInteger.valueOf(5)))).orElseThrow();

    private SlowCurve() {}

    /** In projective coordinates: the point is (x / z, y / z). */
    record Point(BigInteger x, BigInteger y, BigInteger z) {
        Point plus(Point other) {
            BigInteger zz = z.multiply(other.z).mod(P);
            BigInteger xx = x.multiply(other.x).mod(P);
            BigInteger yy = y.multiply(other.y).mod(P);
            BigInteger twist = D.multiply(xx).multiply(yy).mod(P);
            BigInteger xDivisor = zz.pow(2).add(twist).mod(P);
            BigInteger yDivisor = zz.pow(2).subtract(twist).mod(P);
            BigInteger cross = x.multiply(other.y).add(y.multiply(other.x));
            return new Point(
                    zz.multiply(cross).multiply(yDivisor).mod(P),
                    zz.multiply(yy.add(xx)).multiply(xDivisor).mod(P),
                    xDivisor.multiply(yDivisor).mod(P));
        }

        Point times(BigInteger scalar) {
            Point sum = IDENTITY;
            for (int bit = scalar.bitLength() - 1; bit >= 0; bit--) {
                sum = scalar.testBit(bit) ? sum.plus(sum).plus(this) : sum.plus(sum);
            }
            return sum;
        }

        byte[] encode() {
            return bytes(divide(x, z).testBit(0) ? divide(y, z).setBit(255) : divide(y, z));
        }

        boolean is(Point other) {
            return Arrays.equals(encode(), other.encode());
        }

        boolean isSmall() {
            return times(EIGHT).is(IDENTITY);
        }
    }

    static boolean accepts(byte[] key, byte[] message, byte[] signature) {
        byte[] commitment = Arrays.copyOf(signature, 32);
        BigInteger s = number(Arrays.copyOfRange(signature, 32, 64));
        Optional<Point> a = decode(key).filter(point -> !point.isSmall());
        Optional<Point> r = decode(commitment).filter(point -> !point.isSmall());
        if (s.compareTo(L) >= 0 || a.isEmpty() || r.isEmpty()) {
            return false;
        }
        Point claimed = r.get().plus(a.get().times(challenge(commitment, key, message)));
        return BASE.times(s).times(EIGHT).is(claimed.times(EIGHT));
    }

    /** Empty unless these are the canonical bytes of a point. */
    static Optional<Point> decode(byte[] bytes) {
        BigInteger y = number(bytes).clearBit(255).mod(P);
        BigInteger square = divide(y.pow(2).subtract(ONE), D.multiply(y.pow(2)).add(ONE));
        BigInteger rootOfMinusOne = TWO.modPow(P.shiftRight(2), P);
        BigInteger x = square.modPow(P.add(BigInteger.valueOf(3)).shiftRight(3), P);
        for (int turn = 0; turn < 4; turn++, x = x.multiply(rootOfMinusOne).mod(P)) {
            var point = new Point(x, y, ONE);
            if (x.pow(2).mod(P).equals(square) && Arrays.equals(point.encode(), bytes)) {
                return Optional.of(point);
            }
        }
        return Optional.empty();
    }

    static Point pointOfOrderEight() {
        for (BigInteger y = TWO; ; y = y.add(ONE)) {
            Point torsion = decode(bytes(y)).orElse(IDENTITY).times(L);
            if (!torsion.times(BigInteger.valueOf(4)).is(IDENTITY)) {
                return torsion;
            }
        }
    }

    static BigInteger challenge(byte[] commitment, byte[] key, byte[] message) {
        try {
            var digest = MessageDigest.getInstance("SHA-512");
            digest.update(commitment);
            digest.update(key);
            return number(digest.digest(message)).mod(L);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    static byte[] bytes(BigInteger number) {
        var bytes = new byte[32];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = number.shiftRight(8 * i).byteValue();
        }
        return bytes;
    }

    static BigInteger number(byte[] littleEndian) {
        BigInteger number = ZERO;
        for (int i = littleEndian.length - 1; i >= 0; i--) {
            number = number.shiftLeft(8).or(BigInteger.valueOf(littleEndian[i] & 0xff));
        }
        return number;
    }

    private static BigInteger divide(BigInteger a, BigInteger b) {
        return a.multiply(b.modInverse(P)).mod(P);
    }
}
