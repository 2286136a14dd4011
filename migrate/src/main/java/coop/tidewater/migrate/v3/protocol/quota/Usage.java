package coop.tidewater.migrate.v3.protocol.quota;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.function.Function;

/** How much of each quota an account or a co-op was using at a second of block time. It never changes. */
public final class Usage {
    public static final Usage NONE = new Usage(0, new long[Quota.OF_ACCOUNT.size()]);

    private final long atSeconds;
    private final long[] bytes;

    private Usage(long atSeconds, long[] bytes) {
        this.atSeconds = atSeconds;
        this.bytes = bytes;
    }

    public long timeMillis() {
        return atSeconds * 1000;
    }

    public long of(Quota quota) {
        return bytes[quota.ordinal()];
    }

    /** What is left of it at a later block time, since allowances refill. */
    public Usage at(long timeMillis, Function<Quota, Limit> limits) {
        long nowSeconds = timeMillis / 1000;
        if (nowSeconds <= atSeconds) {
            return this;
        }
        var left = new long[bytes.length];
        for (int i = 0; i < left.length; i++) {
            if (bytes[i] > 0) {
                long refill = limits.apply(Quota.OF_ACCOUNT.get(i)).refillBetween(atSeconds, nowSeconds);
                left[i] = Math.max(0, bytes[i] - refill);
            }
        }
        return new Usage(nowSeconds, left);
    }

    public Usage plus(Quota quota, long moreBytes) {
        long[] changed = bytes.clone();
        changed[quota.ordinal()] += moreBytes;
        return new Usage(atSeconds, changed);
    }

    public static Usage decode(Decoder in) {
        long atSeconds = in.varint();
        var bytes = new long[Quota.OF_ACCOUNT.size()];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = in.varint();
        }
        return new Usage(atSeconds, bytes);
    }

    public void encode(Encoder out) {
        out.varint(atSeconds);
        for (long used : bytes) {
            out.varint(used);
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Usage usage && atSeconds == usage.atSeconds && Arrays.equals(bytes, usage.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return Arrays.toString(bytes) + " at second " + atSeconds;
    }
}
