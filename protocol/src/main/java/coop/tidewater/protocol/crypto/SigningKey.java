package coop.tidewater.protocol.crypto;

import coop.tidewater.protocol.wire.MalformedException;
import java.security.PrivateKey;
import java.security.SecureRandom;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** An Ed25519 private key. Any thread may sign with it, and one message always gets the same signature. */
public final class SigningKey {
    public static final int SEED_BYTES = 32;
    private static final int USES_BEFORE_KEEPING = 8;

    private final byte[] seed;
    private final PublicKey publicKey;

    /** Kept only once it has proved busy: it holds native memory, and most of a load generator's keys seldom sign. */
    private volatile @Nullable PrivateKey nativeKey;
    /** Threads may lose a count, which only delays the keeping. */
    private int uses;

    private SigningKey(byte[] seed) {
        var encoded = new byte[PublicKey.BYTES];
        Ed25519.generatePublicKey(seed, 0, encoded, 0);
        this.seed = seed;
        this.publicKey = PublicKey.of(encoded);
    }

    public static SigningKey generate() {
        return new SigningKey(randomSeed());
    }

    public static SigningKey fromSeed(byte[] seed) {
        return new SigningKey(checkedCopy(seed));
    }

    static byte[] randomSeed() {
        var seed = new byte[SEED_BYTES];
        new SecureRandom().nextBytes(seed);
        return seed;
    }

    static byte[] checkedCopy(byte[] seed) {
        MalformedException.require(seed.length == SEED_BYTES, "a secret key is 32 bytes");
        return seed.clone();
    }

    /** Whether this platform has the native library, without which signatures cost about twice as much. */
    public static boolean isAccelerated() {
        return Corretto.isAvailable();
    }

    /** From now on the JDK's TLS uses that library too, in the whole process. A cold handshake then takes a third less. */
    public static void accelerateTls() {
        Corretto.lendToTheJdk();
    }

    /** The secret itself. */
    public byte[] seed() {
        return seed.clone();
    }

    public PublicKey publicKey() {
        return publicKey;
    }

    public Signature sign(byte[] message) {
        if (!Corretto.isAvailable()) {
            var signature = new byte[Signature.BYTES];
            Ed25519.sign(seed, 0, publicKey.bytes, 0, message, 0, message.length, signature, 0);
            return Signature.of(signature);
        }
        PrivateKey kept = nativeKey;
        PrivateKey key = kept != null ? kept : Corretto.privateKey(seed);
        Signature signature = Signature.of(Corretto.sign(key, message));
        if (kept == null && ++uses < USES_BEFORE_KEEPING) {
            Corretto.release(key);
        } else if (kept == null) {
            nativeKey = key;
        }
        return SignatureMemo.made(signature, publicKey, message);
    }

    @Override
    public String toString() {
        return "the secret key of " + publicKey;
    }
}
