package coop.tidewater.verifier;

import coop.tidewater.protocol.crypto.SignedMessage;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The scalars of one signature's equation at a time, and the secret weight with which it joins others in a sum. */
final class Coefficients {
    private static final int ELEMENT_BYTES = 32, ELEMENT_WORDS = 4, WEIGHT_BYTES = 16;

    /** The highest limb of a sum of weighted scalars. */
    private static final int SUM_TOP = Scalars.LIMBS + Scalars.HALF_LIMBS - 1;

    /** k and S, after {@link #read}. */
    final long[] challenge = new long[Scalars.WIDE_LIMBS], response = new long[Scalars.LIMBS];

    /** Of 127 bits, after {@link #weigh}. */
    final long[] weight = new long[Scalars.HALF_LIMBS];

    private final MessageDigest sha512;

    /** A stream under a secret key, so that nobody can foresee a weight, and none is used twice. */
    private final Cipher randomness;

    private final long[] words = new long[2 * ELEMENT_WORDS + 1];

    /** R and S, and then R and A. */
    private final byte[] pair = new byte[2 * ELEMENT_BYTES];

    private byte[] weights = {};

    Coefficients() {
        var secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        try {
            sha512 = MessageDigest.getInstance("SHA-512");
            randomness = Cipher.getInstance("AES/CTR/NoPadding");
            randomness.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(secret, "AES"), new IvParameterSpec(new byte[16]));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-512 and AES", e);
        }
    }

    void drawWeights(int count) {
        weights = randomness.update(new byte[count * WEIGHT_BYTES]);
    }

    void read(SignedMessage signed) {
        signed.signature().copyTo(pair, 0);
        Scalars.read(words, pair, ELEMENT_BYTES, ELEMENT_WORDS);
        Scalars.split(response, words);
        signed.key().copyTo(pair, ELEMENT_BYTES);
        sha512.update(pair);
        Scalars.read(words, sha512.digest(signed.message()), 0, 2 * ELEMENT_WORDS);
        Scalars.split(challenge, words);
        Scalars.reduce(challenge, Scalars.WIDE_LIMBS - 1);
    }

    /** Adds k and S, each times that one of the drawn weights, to the sums for its key and for the base. */
    void weigh(int index, long[] keySum, long[] baseSum) {
        Scalars.read(words, weights, index * WEIGHT_BYTES, 2);
        words[1] >>>= 1;
        Scalars.split(weight, words);
        Scalars.addProduct(keySum, weight, challenge);
        Scalars.carry(keySum, SUM_TOP);
        Scalars.addProduct(baseSum, weight, response);
        Scalars.carry(baseSum, SUM_TOP);
    }

    /** Reducing a key's scalar changes its term only by a point of small order, which the cofactor removes. */
    static long[] reduced(long[] sum) {
        Scalars.reduce(sum, SUM_TOP);
        return sum;
    }
}
