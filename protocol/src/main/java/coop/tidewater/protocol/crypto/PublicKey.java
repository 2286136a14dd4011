package coop.tidewater.protocol.crypto;

import coop.tidewater.protocol.wire.Decoder;
import java.util.List;

/** An Ed25519 public key. */
public final class PublicKey extends FixedBytes {
    public static final int BYTES = 32;

    private PublicKey(byte[] bytes) {
        super(bytes, BYTES, "a public key");
    }

    /** It is of small order, so no signature holds for it. */
    public static PublicKey nobodys() {
        return new PublicKey(new byte[BYTES]);
    }

    public static PublicKey of(byte[] bytes) {
        return new PublicKey(bytes.clone());
    }

    public static PublicKey fromHex(String hex) {
        return new PublicKey(parseHex(hex));
    }

    public static PublicKey decode(Decoder in) {
        return new PublicKey(in.raw(BYTES));
    }

    /** The verdict of the one signature rule, the same on every platform: see {@link Ed25519Rule}. */
    public boolean verifies(byte[] message, Signature signature) {
        return SignatureMemo.knows(signature, List.of(this), message)
                || Ed25519Rule.accepts(bytes, message, signature.bytes);
    }
}
