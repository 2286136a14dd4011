package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.migrate.v3.protocol.access.Access;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * What can be proved of an account without showing the rest of it.
 *
 * @param extended empty if it has one key and nothing else. Anybody is shown {@linkplain Access#shownToAll a part}, and its guardians the whole
 */
public record AccountCard(PublicKey key, int coop, boolean steward, boolean frozen, Optional<Access> extended) {
    /** Each is followed by a zero. No number begins so, and an account of version 1 has its flags there. */
    private static final int PLAIN = 0x80;

    private static final int DETAILED = 0x81;
    private static final int MAX_DETAILS_BYTES = 512;
    private static final int SALT_BYTES = 16;
    private static final Optional<byte[]> NO_DETAILS = Optional.of(new byte[0]);

    private record Details(boolean steward, boolean frozen, Optional<Access> shown, Hash ofAccess) {}

    static void encodeDetails(Account account, Encoder out) {
        if (!account.steward() && !account.frozen() && account.extended().isEmpty()) {
            out.octet(PLAIN).octet(0);
            return;
        }
        Encoder details = new Encoder()
                .flag(account.steward())
                .flag(account.frozen())
                .flag(account.extended().isPresent());
        account.extended().ifPresent(access -> {
            access.shownToAll().encode(details);
            Hash.of(saltedAccessOf(account)).encode(details);
        });
        out.octet(DETAILED).octet(0).bytes(details.toBytes());
    }

    /** Empty for an account of version 1, of which nothing is read. */
    static Optional<byte[]> takeDetails(Decoder in) {
        if (in.remaining() <= 2 || (in.peek(0) & ~1) != PLAIN || in.peek(1) != 0) {
            return Optional.empty();
        }
        boolean isDetailed = in.octet() == DETAILED;
        in.skip(1);
        return isDetailed ? Optional.of(in.bytes(MAX_DETAILS_BYTES)) : NO_DETAILS;
    }

    /** What its guardians are shown beside the leaf. Its salt tells them nothing of the account's own. */
    public static byte[] saltedAccessOf(Account account) {
        var out = new Encoder();
        account.extended().filter(_ -> !account.salt().equals(Salt.NONE)).ifPresent(access -> {
            var own = new Encoder(SALT_BYTES);
            account.salt().encode(own);
            access.encode(out.raw(Hash.of(own).bytes(), 0, SALT_BYTES));
        });
        return out.toBytes();
    }
}
