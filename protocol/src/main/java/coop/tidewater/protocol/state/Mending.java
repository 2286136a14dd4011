package coop.tidewater.protocol.state;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Max;
import java.time.Duration;
import java.util.Optional;

/**
 * What an operator may still do for its own seat without a vote. Each use ends an epoch, which costs all members a pause and all clients a
 * roster to follow. So a seat gets three uses in a year.
 *
 * @param nextKeysMillis from when it may replace keys that are not convicted
 * @param nextPardonMillis from when a double signature would earn it a reprieve
 */
public record Mending(
        @Max(Seat.MAX_ID) int seat, long nextKeysMillis, long nextPardonMillis, Optional<Reprieve> reprieve) {
    public static final Duration BETWEEN_KEYS = Duration.ofDays(183);
    public static final Duration BETWEEN_PARDONS = Duration.ofDays(366);
    public static final Duration REPRIEVE = Duration.ofDays(30);

    /** In the whole network, between two epochs that end without a vote. */
    private static final Duration BETWEEN_EPOCHS = Duration.ofMinutes(1);

    /** The right of a convicted seat to come back under new node keys. */
    public record Reprieve(PublicKey operatorKey, long untilMillis) {}

    public static Mending unused(int seat) {
        return new Mending(seat, 0, 0, Optional.empty());
    }

    /** From when any operator's new keys may end an epoch. */
    public static long nextEpochMillis(Governance governance) {
        return governance.lastSuspensionMillis() + BETWEEN_EPOCHS.toMillis();
    }

    public Optional<Reprieve> reprieveAt(long timeMillis) {
        return reprieve.filter(open -> timeMillis <= open.untilMillis);
    }

    public Mending afterNewKeys(long timeMillis) {
        return new Mending(seat, timeMillis + BETWEEN_KEYS.toMillis(), nextPardonMillis, reprieve);
    }

    public Mending afterAFork(PublicKey operatorKey, long timeMillis) {
        return timeMillis < nextPardonMillis
                ? this
                : new Mending(
                        seat,
                        nextKeysMillis,
                        timeMillis + BETWEEN_PARDONS.toMillis(),
                        Optional.of(new Reprieve(operatorKey, timeMillis + REPRIEVE.toMillis())));
    }

    public Mending withoutReprieve() {
        return new Mending(seat, nextKeysMillis, nextPardonMillis, Optional.empty());
    }
}
