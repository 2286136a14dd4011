package coop.tidewater.migrate.v3.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.HexFormat;
import java.util.OptionalLong;

/**
 * A key that is about to speak for an account, with a signature by that key to show that somebody holds its secret.
 * Without it, one mistyped character would open an account that nobody can use, or strand the credits of one.
 */
public record NewKey(PublicKey key, Signature possession) {
    private static final String DOMAIN = "commons/new-key/1";
    private static final int CHECK_BYTES = 4;
    private static final int CODE_DIGITS = 2 * (PublicKey.BYTES + Signature.BYTES + CHECK_BYTES);

    /** For an account that a steward or an operator is yet to open. */
    public static NewKey forEnrolment(SigningKey secret) {
        return new NewKey(secret.publicKey(), secret.sign(message(OptionalLong.empty())));
    }

    /** For taking over this account and no other, so that a code which was meant for something else is refused. */
    public static NewKey forRotation(SigningKey secret, long account) {
        return new NewKey(secret.publicKey(), secret.sign(message(OptionalLong.of(account))));
    }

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

    /** As people pass it on: in hexadecimal, and ending in a checksum. */
    public String code() {
        var out = new Encoder();
        encode(out);
        return HexFormat.of()
                .formatHex(out.raw(Hash.of(out).bytes(), 0, CHECK_BYTES).toBytes());
    }

    /** Mail breaks long lines, so white space is ignored. */
    public static NewKey fromCode(String code) {
        String digits = code.replaceAll("\\s", "");
        require(
                digits.length() == CODE_DIGITS && digits.chars().allMatch(HexFormat::isHexDigit),
                "a key's code is " + CODE_DIGITS + " hexadecimal digits");
        NewKey key = decode(new Decoder(HexFormat.of().parseHex(digits)));
        require(key.code().equalsIgnoreCase(digits), "the code is mistyped: its checksum does not fit");
        return key;
    }

    public static NewKey decode(Decoder in) {
        return new NewKey(PublicKey.decode(in), Signature.decode(in));
    }

    public void encode(Encoder out) {
        key.encode(out);
        possession.encode(out);
    }
}
