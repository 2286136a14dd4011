package coop.tidewater.protocol.crypto;

import supranational.blst.P1;
import supranational.blst.P2;
import supranational.blst.SecretKey;

/** The key with which a node signs its shares of certificates. Any thread may use it. */
public final class BlsSecretKey {
    private final byte[] seed;
    private final SecretKey secret;
    private final BlsPublicKey publicKey;

    private BlsSecretKey(byte[] seed) {
        this.seed = seed;
        this.secret = new SecretKey();
        secret.keygen(seed);
        this.publicKey = BlsPublicKey.of(new P2(secret).compress());
    }

    public static BlsSecretKey generate() {
        return fromSeed(SigningKey.randomSeed());
    }

    public static BlsSecretKey fromSeed(byte[] seed) {
        return new BlsSecretKey(SigningKey.checkedCopy(seed));
    }

    /** The secret itself. */
    public byte[] seed() {
        return seed.clone();
    }

    public BlsPublicKey publicKey() {
        return publicKey;
    }

    public BlsSignature sign(Hash message) {
        return SignatureMemo.made(sign(message.bytes(), Bls.SIGNATURE_SUITE), publicKey, message.bytes());
    }

    public BlsShare signShare(Hash message) {
        BlsShare share =
                BlsShare.of(pointOn(message.bytes(), Bls.SIGNATURE_SUITE).serialize());
        return SignatureMemo.made(share, publicKey, message.bytes());
    }

    /** Shows that this key's owner knows its secret, so that it was not made up to cancel others' keys in a sum. */
    public BlsSignature provePossession() {
        return sign(publicKey.bytes, Bls.POSSESSION_SUITE);
    }

    private BlsSignature sign(byte[] message, String suite) {
        return BlsSignature.of(pointOn(message, suite).compress());
    }

    private P1 pointOn(byte[] message, String suite) {
        return new P1().hash_to(message, suite).sign_with(secret);
    }

    @Override
    public String toString() {
        return "the secret key of " + publicKey;
    }
}
