package coop.tidewater.protocol.state;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;

/**
 * Hides an account behind its hash, which its neighbours' proofs show: without the salt, no guess at a balance can be confirmed.
 * Each of the account's lines stirs in the id of its action, which only the parties know.
 */
public record Salt(long high, long low) {
    /** Version 1 had none. Every other is odd. */
    public static final Salt NONE = new Salt(0, 0);

    /** For an account that has nothing to hide yet. */
    static final Salt FIRST = new Salt(0, 1);

    public Salt stirredWith(Hash secret) {
        return new Salt(high ^ secret.first(), (low ^ secret.second()) | 1);
    }

    /** For a secret that is used many times, each with another number. Nobody can work it out from their own salt. */
    public Salt stirredWith(Hash secret, long use) {
        return stirredWith(forUse(secret, use));
    }

    /** What the lines at that position stir in, which are of that action or of one of its payments. */
    public static Hash secretOfLine(Action cause, long position) {
        return cause.operation().payments() > 0 ? forUse(cause.id(), position) : cause.id();
    }

    private static Hash forUse(Hash secret, long use) {
        var out = new Encoder(Hash.BYTES + Long.BYTES);
        secret.encode(out);
        return Hash.of(out.varint(use));
    }

    /** With all that stands between an account's co-op and its flags. */
    static Salt decode(Decoder in) {
        if (!AccountCard.skipsDetails(in)) {
            return NONE;
        }
        var salt = new Salt(in.fixed64(), in.fixed64());
        MalformedException.require((salt.low & 1) == 1, "a salt is not odd");
        return salt;
    }

    void encode(Encoder out) {
        out.fixed64(high).fixed64(low);
    }
}
