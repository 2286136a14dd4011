package coop.tidewater.client.payments;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import java.math.BigInteger;
import java.util.Optional;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;

/** RFC 9180 in its base mode, with X25519, HKDF-SHA256 and AES-128-GCM. */
public final class Hpke {
    public static final int KEY_BYTES = 32;
    public static final int OVERHEAD_BYTES = KEY_BYTES + 16;

    private static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    private static final byte[] NOTHING = {};

    private Hpke() {}

    public record KeyPair(AsymmetricCipherKeyPair keys) {
        /** The X25519 form of a device's key. */
        public static KeyPair of(SigningKey device) {
            var digest = new SHA512Digest();
            var expanded = new byte[digest.getDigestSize()];
            digest.update(device.seed(), 0, SigningKey.SEED_BYTES);
            digest.doFinal(expanded, 0);
            return new KeyPair(
                    suite().deserializePrivateKey(Arrays.copyOf(expanded, KEY_BYTES), recipientOf(device.publicKey())));
        }

        public static KeyPair derivedFrom(Hash seed) {
            return new KeyPair(suite().deriveKeyPair(seed.bytes()));
        }

        public byte[] recipient() {
            return suite().serializePublicKey(keys.getPublic());
        }

        /** Empty if it was sealed for another key or context, or is no ciphertext at all. */
        public Optional<byte[]> open(Hash context, byte[] sealed) {
            if (sealed.length < OVERHEAD_BYTES) {
                return Optional.empty();
            }
            try {
                return Optional.of(suite().setupBaseR(Arrays.copyOf(sealed, KEY_BYTES), keys, context.bytes())
                        .open(NOTHING, Arrays.copyOfRange(sealed, KEY_BYTES, sealed.length)));
            } catch (InvalidCipherTextException | IllegalStateException _) {
                return Optional.empty();
            }
        }
    }

    /** The same point on the Montgomery curve (RFC 7748, section 4.1). */
    public static byte[] recipientOf(PublicKey device) {
        BigInteger y = new BigInteger(1, Arrays.reverse(device.bytes())).clearBit(255);
        BigInteger below = BigInteger.ONE.subtract(y).mod(PRIME);
        BigInteger u = below.signum() == 0
                ? below
                : y.add(BigInteger.ONE)
                        .multiply(BigIntegers.modOddInverseVar(PRIME, below))
                        .mod(PRIME);
        return Arrays.reverse(BigIntegers.asUnsignedByteArray(KEY_BYTES, u));
    }

    /** Empty if the recipient is a point of small order, which is nobody's key. */
    public static Optional<byte[]> seal(byte[] recipient, Hash context, byte[] plain) {
        return seal(recipient, context, plain, new KeyPair(suite().generatePrivateKey()));
    }

    /** @param ephemeral secret, and never used for another recipient, context or text */
    public static Optional<byte[]> seal(byte[] recipient, Hash context, byte[] plain, KeyPair ephemeral) {
        HPKE suite = suite();
        try {
            var sender = suite.setupBaseS(suite.deserializePublicKey(recipient), context.bytes(), ephemeral.keys());
            return Optional.of(Arrays.concatenate(sender.getEncapsulation(), sender.seal(NOTHING, plain)));
        } catch (InvalidCipherTextException | IllegalStateException _) {
            return Optional.empty();
        }
    }

    private static HPKE suite() {
        return new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
    }
}
