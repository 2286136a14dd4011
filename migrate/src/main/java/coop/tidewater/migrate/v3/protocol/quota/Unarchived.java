package coop.tidewater.migrate.v3.protocol.quota;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * The bytes of a co-op's actions that every node must still hold, since the archives have not attested to them. The state does not
 * say which block has how many. It only notes the totals at one moment, the tally, and takes those off once all that came before
 * that moment is released. So it may count too much, by what came in two rounds of attestations, and never too little.
 */
public record Unarchived(long postBytes, long historyBytes, long talliedPostBytes, long talliedHistoryBytes) {
    public static final Unarchived NONE = new Unarchived(0, 0, 0, 0);

    public Unarchived plus(Quota quota, long bytes) {
        return quota == Quota.POSTS
                ? new Unarchived(postBytes + bytes, historyBytes, talliedPostBytes, talliedHistoryBytes)
                : new Unarchived(postBytes, historyBytes + bytes, talliedPostBytes, talliedHistoryBytes);
    }

    /** Without what the last tally counted, and tallied anew. */
    public Unarchived afterRelease() {
        long posts = postBytes - talliedPostBytes;
        long history = historyBytes - talliedHistoryBytes;
        return new Unarchived(posts, history, posts, history);
    }

    public static Unarchived decode(Decoder in) {
        return new Unarchived(in.varint(), in.varint(), in.varint(), in.varint());
    }

    public void encode(Encoder out) {
        out.varint(postBytes).varint(historyBytes).varint(talliedPostBytes).varint(talliedHistoryBytes);
    }
}
