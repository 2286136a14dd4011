package coop.tidewater.migrate.v3.protocol.quota;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.stream.Stream;

/**
 * What a co-op may consume. The operators change it by vote.
 *
 * @param weight its share of a busy node's capacity, relative to the other co-ops'; at the founding, its membership
 */
public record Budget(int weight, Limit memory, Limit business, Limit personal, Limit posts, Limit history) {
    private static final long KIB = 1 << 10;
    private static final long MIB = 1 << 20;
    private static final long GIB = 1 << 30;

    /** Every co-op has this much, and a newly admitted one no more. It lets one account be far busier than the rest. */
    public static final Budget BASE = new Budget(
            1,
            new Limit(32 * MIB, 0),
            new Limit(GIB, MIB),
            new Limit(128 * MIB, MIB),
            new Limit(128 * MIB, 0),
            new Limit(384 * MIB, 0));

    private static final Limit ACCOUNT_PERSONAL = new Limit(4 * MIB, 128 * KIB);
    private static final Limit ACCOUNT_FAILURES = new Limit(MIB, 32 * KIB);
    private static final Limit ACCOUNT_RESERVE = new Limit(8 * KIB, 64);
    private static final Limit NOTHING = new Limit(0, 0);

    public Budget {
        require(weight >= 1, "a co-op's weight is at least 1");
        require(
                Stream.of(memory, posts, history).allMatch(room -> room.refillBytesPerHour() == 0),
                "room in memory and on disk does not refill");
    }

    public Budget withMemoryBytes(long bytes) {
        return new Budget(weight, new Limit(bytes, 0), business, personal, posts, history);
    }

    /** With one of a co-op's limits, and its refill, at so many hundredths. */
    public Budget scaled(Quota quota, int percent) {
        return new Budget(
                weight,
                quota == Quota.MEMORY ? memory.scaled(percent) : memory,
                quota == Quota.BUSINESS ? business.scaled(percent) : business,
                quota == Quota.PERSONAL ? personal.scaled(percent) : personal,
                quota == Quota.POSTS ? posts.scaled(percent) : posts,
                quota == Quota.HISTORY ? history.scaled(percent) : history);
    }

    public Limit ofCoop(Quota quota) {
        return switch (quota) {
            case MEMORY -> memory;
            case BUSINESS -> business;
            case PERSONAL, FAILURES -> personal;
            case RESERVE -> NOTHING;
            case POSTS -> posts;
            case HISTORY -> history;
        };
    }

    /** Any account may be the treasury, so each can hold a payout's burst; but it refills far slower than its co-op. */
    public Limit ofAccount(Quota quota) {
        return switch (quota) {
            case MEMORY -> new Limit(memory.bytes() / 16, 0);
            case BUSINESS -> new Limit(business.bytes() / 4, business.refillBytesPerHour() / 32);
            case PERSONAL -> ACCOUNT_PERSONAL;
            case FAILURES -> ACCOUNT_FAILURES;
            case RESERVE -> ACCOUNT_RESERVE;
            case POSTS, HISTORY -> NOTHING;
        };
    }

    public static Budget decode(Decoder in) {
        return new Budget(
                in.varint(Integer.MAX_VALUE),
                new Limit(in.varint(), 0),
                Limit.decode(in),
                Limit.decode(in),
                new Limit(in.varint(), 0),
                new Limit(in.varint(), 0));
    }

    public void encode(Encoder out) {
        business.encode(out.varint(weight).varint(memory.bytes()));
        personal.encode(out);
        out.varint(posts.bytes()).varint(history.bytes());
    }
}
