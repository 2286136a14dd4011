package coop.tidewater.client.outbox;

import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.roster.HistoryId;
import java.io.IOException;
import java.util.Optional;

/**
 * The action numbers that one run has to itself, for one account. They lie between its fence and a <em>ceiling</em>, which it uses up before it
 * pays. Every other device counts on from the highest used number, and so stays above. So the ledger's used numbers show whether a copy of the
 * store has all that the run did. It is thread-safe.
 *
 * <pre>
 * slot + 2^28 + tag        the fence. The tag names the store, and counts the rescues
 * slot + 2^29 + 2^27 ...   the payments, one after another
 * slot + 2^30              the ceiling, which is too low to be a fence itself
 * slot + 2^32              the next slot
 * </pre>
 */
public final class NumberRange {
    private static final long SLOT = 1L << 32;
    private static final long TAGS = 1L << 28;
    private static final long FIRST = (1L << 29) + (1L << 27);
    private static final long CEILING = 1L << 30;
    private static final int RESCUE_BITS = 8;

    interface Use<T> {
        T of(long number) throws IOException;
    }

    private final long fence;
    private final HistoryId history;
    private long next;

    NumberRange(long fence, HistoryId history) {
        this.fence = fence;
        this.history = history;
        this.next = firstAfter(fence);
    }

    /** All who have read the same free number choose one slot, so the ledger takes only one of their fences. */
    static long fenceAbove(long nextFree, long identity, int rescues) {
        long slot = Math.ceilDiv(Fence.numberAbove(nextFree), SLOT) * SLOT;
        return slot + TAGS + Math.floorMod((identity << RESCUE_BITS) + rescues % (1 << RESCUE_BITS), TAGS);
    }

    /** Version 4's port had no tags. */
    static boolean isTagged(long fence) {
        return fence % SLOT / TAGS == 1;
    }

    static boolean isOf(long identity, long fence) {
        return isTagged(fence) && (fence % TAGS) >> RESCUE_BITS == Math.floorMod(identity, TAGS >> RESCUE_BITS);
    }

    public static long slotOf(long number) {
        return number - number % SLOT;
    }

    static long firstAfter(long fence) {
        return slotOf(fence) + FIRST;
    }

    static long ceilingOf(long fence) {
        return slotOf(fence) + CEILING;
    }

    long fence() {
        return fence;
    }

    /** No key has taken this one, or any above it. */
    synchronized long next() {
        return next;
    }

    /** A rescue may have undone its fence. */
    synchronized boolean servesIn(HistoryId present) {
        return history.equals(present) && next < ceilingOf(fence);
    }

    /**
     * One at a time, so that the store gets them in order, and a copy of it lacks only numbers above its highest.
     *
     * @return empty if it serves no more
     */
    synchronized <T> Optional<T> withNext(HistoryId present, Use<T> use) throws IOException {
        return servesIn(present) ? Optional.of(use.of(next++)) : Optional.empty();
    }

    synchronized void giveUp() {
        next = ceilingOf(fence);
    }
}
