package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * A space's note on somebody who is not in it: a ban, or an invitation that their own account does not show.
 *
 * @param moderator made it, and answers for its memory
 */
public record Listing(long account, long moderator, boolean isBan) {
    public static Listing decode(Decoder in) {
        return new Listing(in.varint(), in.varint(), in.flag());
    }

    public void encode(Encoder out) {
        out.varint(account).varint(moderator).flag(isBan);
    }
}
