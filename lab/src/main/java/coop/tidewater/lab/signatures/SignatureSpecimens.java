package coop.tidewater.lab.signatures;

import static coop.tidewater.lab.signatures.AffinePoint.PRIME;
import static coop.tidewater.lab.signatures.AffinePoint.SIGN_BIT;
import static coop.tidewater.lab.signatures.AffinePoint.bytesOf;
import static coop.tidewater.lab.signatures.AffinePoint.numberOf;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SignedMessage;
import coop.tidewater.protocol.crypto.SigningKey;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.util.Arrays;

/** Makes signatures of every kind on which verifiers are known to differ. No two have the same key or the same R, but by design. */
final class SignatureSpecimens {
    enum Kind {
        PLAIN(true),
        TORSION(true),
        /** Its equation holds, and only the rule on bytes refuses it. So with the next. */
        SMALL_POINT(false),
        LARGE_SCALAR(false),
        NOT_CANONICAL(false),
        /** With long runs of equal bits, which reach the carries. Half are not on the curve. */
        RAGGED_POINT(false),
        FLIPPED_BIT(false),
        FLIPPED_SIGN(false),
        /** Two whose errors add up to nothing, if they have the same weight. */
        CANCELLING_PAIR(false);

        final boolean isGood;

        Kind(boolean isGood) {
            this.isGood = isGood;
        }
    }

    /** A point as it is written, and the multiple of the base that it is, torsion aside. */
    private record Known(byte[] point, BigInteger logarithm) {}

    private static final BigInteger ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final AffinePoint OF_ORDER_EIGHT =
            AffinePoint.of(HexFormat.of().parseHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"));
    private static final List<AffinePoint> SMALL_POINTS =
            Stream.iterate(OF_ORDER_EIGHT, OF_ORDER_EIGHT::plus).limit(8).toList();
    private static final int ELEMENT_BYTES = 32;
    private static final int MAX_MESSAGE_BYTES = 200;

    private final RandomGenerator random;
    private Known lastCommitment;

    SignatureSpecimens(RandomGenerator random) {
        this.random = random;
        this.lastCommitment = fresh();
    }

    List<SignedMessage> next(Kind kind) {
        Known key = lastCommitment;
        Known commitment = fresh();
        lastCommitment = commitment;
        return switch (kind) {
            case PLAIN -> List.of(sign(key, commitment));
            case TORSION -> List.of(sign(withTorsion(key), withTorsion(commitment)));
            case SMALL_POINT -> withEitherAs(smallPoint().y(), key);
            case NOT_CANONICAL -> withEitherAs(PRIME.add(BigInteger.valueOf(random.nextInt(19))), key);
            case RAGGED_POINT -> withEitherAs(ragged(), key);
            case LARGE_SCALAR ->
                List.of(shifted(sign(key, commitment), ORDER.multiply(BigInteger.valueOf(random.nextInt(1, 15)))));
            case FLIPPED_BIT -> List.of(flipped(sign(key, commitment)));
            case FLIPPED_SIGN ->
                signInEitherOrder(
                        key, new Known(bytesOf(numberOf(commitment.point).flipBit(SIGN_BIT)), commitment.logarithm));
            case CANCELLING_PAIR -> cancelling(sign(key, commitment), sign(commitment, key));
        };
    }

    /** Good ones by one key, or also by keys that differ from it only in their sign or by torsion. */
    List<SignedMessage> byKindredKeys(int count) {
        Known key = fresh();
        var opposite = new Known(bytesOf(numberOf(key.point).flipBit(SIGN_BIT)), key.logarithm.negate());
        List<Known> keys = List.of(key, opposite, withTorsion(key), withTorsion(opposite));
        int first = random.nextInt(keys.size());
        int kinds = 1 + random.nextInt(keys.size());
        return Stream.generate(() -> sign(keys.get((first + random.nextInt(kinds)) % keys.size()), fresh()))
                .limit(count)
                .toList();
    }

    /** Forgeries of two good ones, whose errors add up to nothing if they have the same weight. */
    static List<SignedMessage> cancelling(SignedMessage one, SignedMessage other) {
        return List.of(shifted(one, BigInteger.ONE), shifted(other, BigInteger.ONE.negate()));
    }

    private Known fresh() {
        byte[] seed = randomBytes(SigningKey.SEED_BYTES);
        BigInteger bits = numberOf(Arrays.copyOf(sha512(seed), ELEMENT_BYTES));
        return new Known(
                SigningKey.fromSeed(seed).publicKey().bytes(),
                bits.shiftRight(3).shiftLeft(3).clearBit(255).setBit(254));
    }

    private AffinePoint smallPoint() {
        return SMALL_POINTS.get(random.nextInt(SMALL_POINTS.size()));
    }

    private Known withTorsion(Known plain) {
        return new Known(AffinePoint.of(plain.point).plus(smallPoint()).bytes(), plain.logarithm);
    }

    private BigInteger ragged() {
        BigInteger value = BigInteger.ZERO;
        for (int bit = 0; bit < SIGN_BIT; bit += 1 + random.nextInt(2 << random.nextInt(8))) {
            value = value.xor(BigInteger.ONE.shiftLeft(SIGN_BIT - bit).subtract(BigInteger.ONE));
        }
        return value;
    }

    private List<SignedMessage> withEitherAs(BigInteger y, Known other) {
        return signInEitherOrder(
                new Known(bytesOf(random.nextBoolean() ? y.setBit(SIGN_BIT) : y), BigInteger.ZERO), other);
    }

    private List<SignedMessage> signInEitherOrder(Known one, Known other) {
        return List.of(random.nextBoolean() ? sign(one, other) : sign(other, one));
    }

    private SignedMessage sign(Known key, Known commitment) {
        byte[] message = randomBytes(random.nextInt(MAX_MESSAGE_BYTES));
        BigInteger challenge = numberOf(sha512(Arrays.concatenate(commitment.point, key.point, message)));
        BigInteger response =
                challenge.multiply(key.logarithm).add(commitment.logarithm).mod(ORDER);
        return new SignedMessage(
                PublicKey.of(key.point),
                message,
                Signature.of(Arrays.concatenate(commitment.point, bytesOf(response))));
    }

    private static SignedMessage shifted(SignedMessage signed, BigInteger shift) {
        byte[] signature = signed.signature().bytes();
        BigInteger response = numberOf(Arrays.copyOfRange(signature, ELEMENT_BYTES, Signature.BYTES));
        System.arraycopy(bytesOf(response.add(shift)), 0, signature, ELEMENT_BYTES, ELEMENT_BYTES);
        return new SignedMessage(signed.key(), signed.message(), Signature.of(signature));
    }

    private SignedMessage flipped(SignedMessage signed) {
        byte[][] parts = {signed.key().bytes(), signed.signature().bytes(), signed.message()};
        byte[] victim = parts[random.nextInt(signed.message().length == 0 ? 2 : 3)];
        victim[random.nextInt(victim.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return new SignedMessage(PublicKey.of(parts[0]), parts[2], Signature.of(parts[1]));
    }

    private byte[] randomBytes(int count) {
        var bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }

    private static byte[] sha512(byte[] bytes) {
        var digest = new SHA512Digest();
        var hash = new byte[digest.getDigestSize()];
        digest.update(bytes, 0, bytes.length);
        digest.doFinal(hash, 0);
        return hash;
    }
}
