package coop.tidewater.migrate.v3.protocol.quota;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** A token bucket in block time: so many bytes may be in use, and so many of them are forgiven each hour. */
public record Limit(long bytes, long refillBytesPerHour) {
    private static final long HOUR_SECONDS = 3600;
    // With these three bounds no product overflows.
    private static final long MAX_BYTES = 1L << 48;
    private static final long MAX_REFILL_BYTES_PER_HOUR = 1L << 36;
    private static final long MAX_REFILL_SECONDS = 1L << 26;

    public Limit {
        require(bytes >= 0 && bytes <= MAX_BYTES, "a limit is at most 256 TiB");
        require(
                refillBytesPerHour >= 0 && refillBytesPerHour <= MAX_REFILL_BYTES_PER_HOUR,
                "a limit refills by at most 64 GiB an hour");
    }

    /** Rounded against the hour, so that many short spans refill exactly as much as one long one. */
    long refillBetween(long fromSeconds, long toSeconds) {
        long start = fromSeconds % HOUR_SECONDS;
        long end = start + Math.clamp(toSeconds - fromSeconds, 0, MAX_REFILL_SECONDS);
        return refillBytesPerHour * end / HOUR_SECONDS - refillBytesPerHour * start / HOUR_SECONDS;
    }

    /** How long it takes to refill so many bytes; 0 if that never happens. */
    public long secondsToRefill(long excessBytes) {
        return refillBytesPerHour == 0 ? 0 : Math.ceilDiv(excessBytes * HOUR_SECONDS, refillBytesPerHour);
    }

    /** The same from a known second, when the rounding may save one. */
    public long secondsToRefill(long excessBytes, long fromSeconds) {
        long most = secondsToRefill(excessBytes);
        return most > 0 && refillBetween(fromSeconds, fromSeconds + most - 1) >= excessBytes ? most - 1 : most;
    }

    /** The part of a co-op's limit that only its modest accounts may use. */
    public long keptBytes() {
        return bytes / 8;
    }

    Limit scaled(int percent) {
        return new Limit(
                Math.min(MAX_BYTES, bytes * percent / 100),
                Math.min(MAX_REFILL_BYTES_PER_HOUR, refillBytesPerHour * percent / 100));
    }

    public long percentUsedBy(long usedBytes) {
        return 100 * usedBytes / Math.max(1, bytes);
    }

    static Limit decode(Decoder in) {
        return new Limit(in.varint(), in.varint());
    }

    void encode(Encoder out) {
        out.varint(bytes).varint(refillBytesPerHour);
    }
}
