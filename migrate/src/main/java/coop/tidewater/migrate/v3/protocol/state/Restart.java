package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.migrate.v3.protocol.action.Action;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;

/**
 * How many accounts, spaces, posts and proposals a rescue has left. Higher numbers may have stood for others in the blocks that it gave up.
 *
 * @param timeMillis that of the restart, until a later block has taken a position. It has then resumed, and this is that block's time
 */
public record Restart(long timeMillis, boolean hasResumed, long accounts, long spaces, long posts, long proposals) {
    /** No action that a library signed before a rescue expires later than this after the network has resumed. */
    public static final Duration LONGEST_LIFE = Duration.ofMinutes(21);

    /** A restart counts for so many blocks, which take longer than that life. */
    public static final long BLOCKS = 1 << 18;

    /** The same for what a space numbers: its count of rolls and polls, and its records' last version. */
    public record InSpace(long polls, long lastVersion) {
        public static InSpace decode(Decoder in) {
            return new InSpace(in.varint(), in.varint());
        }

        public void encode(Encoder out) {
            out.varint(polls).varint(lastVersion);
        }
    }

    public Restart resumedAt(long blockMillis) {
        return new Restart(blockMillis, true, accounts, spaces, posts, proposals);
    }

    /**
     * Whether the action may have been signed before the rescue, going by its expiry.
     *
     * @param isOneOfSeveral actions from between two rescues live longer, so their expiry tells nothing until block time has moved
     */
    public boolean mayFollow(Action action, boolean isOneOfSeveral) {
        return action.expiryMillis() != Action.NO_EXPIRY
                && ((isOneOfSeveral && !hasResumed) || action.expiryMillis() - LONGEST_LIFE.toMillis() <= timeMillis);
    }

    public static Restart decode(Decoder in) {
        return new Restart(in.varint(), in.flag(), in.varint(), in.varint(), in.varint(), in.varint());
    }

    public void encode(Encoder out) {
        out.varint(timeMillis)
                .flag(hasResumed)
                .varint(accounts)
                .varint(spaces)
                .varint(posts)
                .varint(proposals);
    }
}
