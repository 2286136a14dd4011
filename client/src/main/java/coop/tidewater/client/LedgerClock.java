package coop.tidewater.client;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.state.Restart;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The time, as far as a client can tell: the later of its own clock and the newest block's. It is thread-safe. */
public final class LedgerClock {
    /** A network makes a block every few seconds even when idle. The rest is room for clocks that are a little off. */
    public static final Duration MAX_AGE = Duration.ofSeconds(30);

    private static final int MARKS = 1 << 14;

    /** It is short, so that such an action counts as old after the next rescue. */
    private static final long SPREAD_AFTER_A_RESCUE_MILLIS = 60_000;

    /** One for the whole program. Another begins elsewhere. */
    private static final AtomicLong NEXT_MARK = new AtomicLong(new SecureRandom().nextInt(MARKS));

    private final AtomicLong newestBlockMillis = new AtomicLong();

    private volatile boolean followsARescue;

    void saw(BlockHeader block, Lineage lineage) {
        if (newestBlockMillis.accumulateAndGet(block.timeMillis(), Math::max) == block.timeMillis()) {
            followsARescue = lineage.isSoonAfterARestart(block);
        }
    }

    /** 0 until a block has been verified. */
    public long newestBlockMillis() {
        return newestBlockMillis.get();
    }

    Duration ageOf(BlockHeader block) {
        return Duration.ofMillis(Math.max(System.currentTimeMillis(), newestBlockMillis()) - block.timeMillis());
    }

    /**
     * An expiry that is at least that far off, whichever of the two clocks is wrong. It also makes an action's bytes new, or
     * a node that showed an old state could have the member sign an old payment again, and pass off the old receipt. So it
     * takes some of the device's clock even when block time is ahead, where that may stand still. It ends in a mark, or two equal
     * payments that got one number at one moment would be one, with a receipt for each.
     *
     * <p>Soon after a rescue it is later than any from before, which lets the action name what was made since.
     */
    public long expiryAfter(Duration lifetime) {
        long own = System.currentTimeMillis();
        long block = newestBlockMillis();
        boolean isLengthened = followsARescue && lifetime.compareTo(Restart.LONGEST_LIFE) < 0;
        long spread = isLengthened ? SPREAD_AFTER_A_RESCUE_MILLIS : lifetime.toMillis();
        long margin = (isLengthened ? Restart.LONGEST_LIFE : lifetime).toMillis() + (own >= block ? 0 : own % spread);
        long least = Math.min(Math.max(own, block), Long.MAX_VALUE - margin) + margin;
        return least > Long.MAX_VALUE - 2 * MARKS
                ? Long.MAX_VALUE
                : (least / MARKS + 1) * MARKS + NEXT_MARK.getAndIncrement() % MARKS;
    }
}
