package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** The used numbers within one stretch of an account's numbers. The account's {@link UsedNumbers} says which stretch. */
public final class NumberPage implements StateRecord {
    /** A page that has this many bytes is split before it takes another range. */
    public static final int FULL_BYTES = 512;

    static final NumberPage EMPTY = new NumberPage(Ranges.NONE);

    private final Ranges ranges;

    NumberPage(Ranges ranges) {
        this.ranges = ranges;
    }

    Ranges ranges() {
        return ranges;
    }

    public static NumberPage decode(Decoder in) {
        return new NumberPage(Ranges.decode(in, 0, FULL_BYTES / 2));
    }

    @Override
    public void encode(Encoder out) {
        ranges.encode(out, 0);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof NumberPage page && ranges.equals(page.ranges);
    }

    @Override
    public int hashCode() {
        return ranges.hashCode();
    }
}
