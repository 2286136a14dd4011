package coop.tidewater.protocol.crypto;

import java.util.Arrays;
import java.util.HexFormat;

/** Raw Ed25519 keys in the envelopes (RFC 8410) that the JDK's interfaces and TLS ask for. */
public final class KeyFormats {
    private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
    private static final byte[] PKCS8_PREFIX = HexFormat.of().parseHex("302e020100300506032b657004220420");

    private KeyFormats() {}

    public static byte[] x509(byte[] publicKey) {
        return join(X509_PREFIX, publicKey);
    }

    public static byte[] pkcs8(byte[] seed) {
        return join(PKCS8_PREFIX, seed);
    }

    private static byte[] join(byte[] prefix, byte[] key) {
        byte[] joined = Arrays.copyOf(prefix, prefix.length + key.length);
        System.arraycopy(key, 0, joined, prefix.length, key.length);
        return joined;
    }
}
