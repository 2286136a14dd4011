package coop.tidewater.mirror.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.apps.webpush.WebPushHybridEncrypt;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.security.GeneralSecurityException;

/**
 * A device's signed wish to hear of its account.
 *
 * @param madeMillis an older one never replaces a newer
 * @param browserKey with the secret, what a push is encrypted for (RFC 8291)
 */
public record PushSubscription(
        long account,
        PublicKey device,
        long madeMillis,
        String endpoint,
        byte[] browserKey,
        byte[] secret,
        Signature signature) {
    static final int MAX_BYTES = 4_096;

    private static final int MAX_ENDPOINT_BYTES = 2_048;
    private static final int BROWSER_KEY_BYTES = 65;
    private static final int SECRET_BYTES = 16;

    public static PushSubscription fromBytes(byte[] bytes) {
        return Decoder.whole(
                bytes,
                in -> new PushSubscription(
                        in.varint(),
                        PublicKey.decode(in),
                        in.varint(),
                        in.text(MAX_ENDPOINT_BYTES),
                        in.raw(BROWSER_KEY_BYTES),
                        in.raw(SECRET_BYTES),
                        Signature.decode(in)));
    }

    public byte[] bytes() {
        Encoder out = encodeTerms(new Encoder());
        signature.encode(out);
        return out.toBytes();
    }

    /** What the device signs. */
    public byte[] message(Hash network, byte[] mirrorKey) {
        var out = new Encoder().text("commons/push/1");
        network.encode(out);
        return encodeTerms(out.raw(mirrorKey)).toBytes();
    }

    private Encoder encodeTerms(Encoder out) {
        device.encode(out.varint(account));
        return out.varint(madeMillis).text(endpoint).raw(browserKey).raw(secret);
    }

    byte[] encrypt(String message) throws GeneralSecurityException {
        return new WebPushHybridEncrypt.Builder()
                .withAuthSecret(secret)
                .withRecipientPublicKey(browserKey)
                .build()
                .encrypt(message.getBytes(UTF_8), null);
    }
}
