package coop.tidewater.migrate.v3.protocol.action;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.OptionalLong;

/**
 * A key that is about to speak for an account, with a signature by that key to show that somebody holds its secret.
 * Without it, one mistyped character would open an account that nobody can use, or strand the credits of one.
 */
public record NewKey(PublicKey key, Signature possession) {
    private static final String DOMAIN = "commons/new-key/1";

    public boolean isForEnrolment() {
        return key.verifies(message(OptionalLong.empty()), possession);
    }

    public boolean isForRotationOf(long account) {
        return key.verifies(message(OptionalLong.of(account)), possession);
    }

    private static byte[] message(OptionalLong account) {
        return new Encoder()
                .text(DOMAIN)
                .flag(account.isPresent())
                .varint(account.orElse(0))
                .toBytes();
    }

    public static NewKey decode(Decoder in) {
        return new NewKey(PublicKey.decode(in), Signature.decode(in));
    }

    public void encode(Encoder out) {
        key.encode(out);
        possession.encode(out);
    }
}
