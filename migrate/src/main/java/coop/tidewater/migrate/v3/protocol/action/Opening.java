package coop.tidewater.migrate.v3.protocol.action;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.security.SecureRandom;
import java.util.HexFormat;

/** A sealed reference in the clear. With the payment's receipt or line, it proves to anybody what the reference was. */
public record Opening(byte[] salt, String text) {
    public static final int SALT_BYTES = 16;
    static final int COMMITMENT_BYTES = 20;

    private static final SecureRandom SALTS = new SecureRandom();

    public static Opening of(String text) {
        var salt = new byte[SALT_BYTES];
        SALTS.nextBytes(salt);
        return new Opening(salt, text);
    }

    /** In hexadecimal. It is all that stays once the envelope is erased, and without the salt it confirms no guess. */
    public String commitment() {
        var out = new Encoder().text("commons/reference/1");
        encode(out);
        return HexFormat.of().formatHex(Hash.of(out).bytes(), 0, COMMITMENT_BYTES);
    }

    public static Opening decode(Decoder in) {
        return new Opening(in.raw(SALT_BYTES), in.text(Operation.Transfer.MAX_REFERENCE_BYTES));
    }

    public void encode(Encoder out) {
        out.raw(salt).text(text);
    }
}
