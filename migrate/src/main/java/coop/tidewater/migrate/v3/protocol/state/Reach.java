package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** A beginning of the history: the blocks up to a height, and the first so many full pages of posts. */
public record Reach(long height, long pages) {
    public static final Reach NOTHING = new Reach(0, 0);

    public boolean covers(Reach other) {
        return height >= other.height && pages >= other.pages;
    }

    /** Those of which it has every page. */
    public long volumes() {
        return pages / Post.PAGES_PER_VOLUME;
    }

    public Reach max(Reach other) {
        return new Reach(Math.max(height, other.height), Math.max(pages, other.pages));
    }

    public Reach min(Reach other) {
        return new Reach(Math.min(height, other.height), Math.min(pages, other.pages));
    }

    public static Reach decode(Decoder in) {
        return new Reach(in.varint(), in.varint());
    }

    public void encode(Encoder out) {
        out.varint(height).varint(pages);
    }
}
