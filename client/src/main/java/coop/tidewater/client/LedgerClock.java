package coop.tidewater.client;

import coop.tidewater.client.transport.Attempts;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.HistoryId;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The present, as far as a client can tell: the history that the network is in, and the later of its own clock and the newest block's
 * time. It is thread-safe.
 */
public final class LedgerClock {
    /** A network makes a block every few seconds even when idle. The rest is room for clocks that are a little off. */
    public static final Duration MAX_AGE = Duration.ofSeconds(30);

    private static final int MARKS = 1 << 14;

    /** One for the whole program. Another begins elsewhere. */
    private static final AtomicLong NEXT_MARK = new AtomicLong(new SecureRandom().nextInt(MARKS));

    /** A deadline has room for only so many. */
    public static final int SHORT_MARKS = 1 << 9;

    /** An idle network makes a block about once a second. */
    private static final long FRESH_MILLIS = 2_000;

    /** An idle network's block time lags by up to three seconds. */
    private static final long MOST_LAG_MILLIS = 4_000;

    /**
     * The newest block's time, and the elapsed time at which it was first seen.
     *
     * @param wasCurrent its time agreed with the device's clock, with a current sighting before it, or with the one before at the same node.
     *     A stalled network's last blocks do none of that, even where its nodes are a block apart
     */
    private record Sighting(long blockMillis, long seenMillis, boolean wasCurrent) {
        boolean isKeptPaceWithBy(long laterMillis) {
            return laterMillis > blockMillis
                    && Math.abs(laterMillis - blockMillis - (Attempts.nowMillis() - seenMillis)) < MOST_LAG_MILLIS;
        }
    }

    private final Map<Endpoint, Sighting> byNode = new HashMap<>();

    private volatile Sighting newest = new Sighting(0, Attempts.nowMillis(), false);

    private final Supplier<HistoryId> history;

    /** With no node at hand, for a network that was never rescued. */
    public LedgerClock() {
        this(() -> HistoryId.FIRST);
    }

    LedgerClock(Supplier<HistoryId> history) {
        this.history = history;
    }

    /** With no node at hand, for a network whose last rescue under version 4 or later made the restart with this hash. */
    public static LedgerClock after(Hash restart) {
        return new LedgerClock(() -> HistoryId.after(restart));
    }

    /** @param node the one that has just shown it, if any has */
    synchronized void saw(BlockHeader block, Optional<Endpoint> node) {
        long millis = block.timeMillis();
        Optional<Sighting> before = node.map(byNode::get);
        boolean hasRun = before.filter(own -> own.isKeptPaceWithBy(millis)).isPresent();
        if (node.isPresent() && millis > before.map(Sighting::blockMillis).orElse(0L)) {
            byNode.put(node.get(), new Sighting(millis, Attempts.nowMillis(), hasRun));
        }
        if (millis > newest.blockMillis) {
            boolean isCurrent = hasRun
                    || Math.abs(millis - System.currentTimeMillis()) < MOST_LAG_MILLIS
                    || (newest.wasCurrent && newest.isKeptPaceWithBy(millis));
            newest = new Sighting(millis, Attempts.nowMillis(), isCurrent);
        }
    }

    /** Whether a new block has been seen just now. */
    public boolean isFresh() {
        Sighting last = newest;
        return last.wasCurrent && Attempts.nowMillis() - last.seenMillis < FRESH_MILLIS;
    }

    /** Block time by now, if it has run on. A node can make this too early, by showing an old block, but never too late. */
    private long estimateMillis() {
        Sighting last = newest;
        return last.blockMillis + Attempts.nowMillis() - last.seenMillis;
    }

    long millisUntil(long blockMillis) {
        return blockMillis - (newestBlockMillis() == 0 ? System.currentTimeMillis() : estimateMillis());
    }

    /**
     * It goes by the newest block, so call {@link LedgerClient#awaitNewBlock} first. The device's clock has no part in it, so it does not
     * make an action's bytes new: its number must, by coming from an outbox or from {@link LedgerClient#act}.
     */
    public long expiryFor(Deadline deadline) {
        return expiryFor(deadline, NEXT_MARK.getAndIncrement());
    }

    /** The same, for a caller that chooses what it is modulo {@link #SHORT_MARKS}. */
    public long expiryFor(Deadline deadline, long mark) {
        return marked(estimateMillis() + deadline.life().toMillis(), mark);
    }

    /** The last time up to that one which ends in the mark. */
    public static long marked(long latestMillis, long mark) {
        return Math.max(1, latestMillis - Math.floorMod(latestMillis - mark, SHORT_MARKS));
    }

    /** The one that new actions and links name. */
    public HistoryId history() {
        return history.get();
    }

    /** 0 until a block has been verified. */
    public long newestBlockMillis() {
        return newest.blockMillis;
    }

    Duration ageOf(BlockHeader block) {
        return Duration.ofMillis(Math.max(System.currentTimeMillis(), newestBlockMillis()) - block.timeMillis());
    }

    /**
     * An expiry that is at least that far off, whichever of the two clocks is wrong. It also makes an action's bytes new, or
     * a node that showed an old state could have the member sign an old payment again, and pass off the old receipt. So it
     * takes some of the device's clock even when block time is ahead, where that may stand still. It ends in a mark, or two equal
     * payments that got one number at one moment would be one, with a receipt for each.
     */
    public long expiryAfter(Duration lifetime) {
        long own = System.currentTimeMillis();
        long block = newestBlockMillis();
        long margin = lifetime.toMillis() + (own >= block ? 0 : own % lifetime.toMillis());
        long least = Math.min(Math.max(own, block), Long.MAX_VALUE - margin) + margin;
        return least > Long.MAX_VALUE - 2 * MARKS
                ? Long.MAX_VALUE
                : (least / MARKS + 1) * MARKS + NEXT_MARK.getAndIncrement() % MARKS;
    }
}
