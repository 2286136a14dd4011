package coop.tidewater.replica.dag;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.Roster;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Each creator's newest admitted event. Newest means the highest slot, never the last to arrive. */
final class Tips {
    static final int MAX_SHUN_MILLIS = 5_000;
    private static final int PETTY_DEBT_MILLIS = 1_000;

    /** A tip this far below the highest round may still help it, until that round is slow. */
    private static final int FRESH_ROUNDS = 2;

    private static final int SLOW_MILLIS = 500;

    /** When a round has lasted this long, every tip that could help it is named. So shunning can stop no round. */
    private static final int STUCK_MILLIS = 2_000;

    private static final long UNKNOWN = -1;

    private final @Nullable Event[] newest;
    private final BitSet forkers = new BitSet();

    /** Those whose tips came while they were shunned. Time does not make such a tip any easier for others to get. */
    private final BitSet heldBack = new BitSet();

    private final long[] shunnedMillis;
    private final long[] debtUntilMillis;
    private final long[] caughtMillis;

    private long highestRound;
    private long highestRoundMillis;
    private long rankedMillis;
    private long pardonedThroughMillis = UNKNOWN;

    Tips(int rosterSize) {
        caughtMillis = new long[rosterSize];
        shunnedMillis = new long[rosterSize];
        debtUntilMillis = new long[rosterSize];
        newest = new Event[rosterSize];
    }

    void admitted(Event event, long nowMillis) {
        if (event.ref().packedSlot() > slotOf(event.creator())) {
            newest[event.creator()] = event;
            heldBack.set(event.creator(), isInDebt(event.creator(), nowMillis));
        }
        if (event.round() > highestRound) {
            highestRound = event.round();
            highestRoundMillis = nowMillis;
        }
    }

    @Nullable
    Event of(int creator) {
        return newest[creator];
    }

    /** The packed slot of the creator's tip, or -1. */
    long slotOf(int creator) {
        Event tip = newest[creator];
        return tip == null ? -1 : tip.ref().packedSlot();
    }

    /** How many creators have reached this round, of those that are heeded: the rest do not help it. */
    long countFrom(long round, long nowMillis) {
        return Arrays.stream(newest)
                .filter(tip -> tip != null && tip.round() >= round && isHeeded(tip.creator(), nowMillis))
                .count();
    }

    long[] slots() {
        return Arrays.stream(newest)
                .filter(Objects::nonNull)
                .mapToLong(tip -> tip.ref().packedSlot())
                .toArray();
    }

    /** A forker's events are no longer named as parents. */
    void caughtForking(int creator, long nowMillis) {
        caughtMillis[creator] = nowMillis;
        forkers.set(creator);
        pardonedThroughMillis = UNKNOWN;
    }

    long caughtMillis(int forker) {
        return caughtMillis[forker];
    }

    /** Leaves the creator's events unnamed while it works off this debt, or until it has added none for a while. */
    void shun(int creator, long nowMillis, long debtMillis) {
        debtUntilMillis[creator] = (isInDebt(creator, nowMillis) ? debtUntilMillis[creator] : nowMillis) + debtMillis;
        shunnedMillis[creator] = nowMillis;
        pardonedThroughMillis = UNKNOWN;
    }

    void forgive(int creator, long debtMillis) {
        debtUntilMillis[creator] = Math.max(shunnedMillis[creator], debtUntilMillis[creator] - debtMillis);
        if (lastDebtMillis(creator) == 0) {
            heldBack.clear(creator);
        }
        pardonedThroughMillis = UNKNOWN;
    }

    private boolean isShunned(int creator, long nowMillis) {
        return heldBack.get(creator) || isInDebt(creator, nowMillis);
    }

    private boolean isInDebt(int creator, long nowMillis) {
        return nowMillis < Math.min(debtUntilMillis[creator], shunnedMillis[creator] + MAX_SHUN_MILLIS);
    }

    /** Shunning is no verdict. Those with the least debt are named anyway, as far as it takes to make a supermajority. */
    boolean mayName(int creator, long nowMillis) {
        return !isForker(creator) && (!isShunned(creator, nowMillis) || isPardoned(creator, nowMillis));
    }

    /** Whether it may be named, or has only missed a turn or two, as any creator does when a packet is lost. */
    boolean isHeeded(int creator, long nowMillis) {
        return !isForker(creator) && (lastDebtMillis(creator) <= PETTY_DEBT_MILLIS || mayName(creator, nowMillis));
    }

    /** Whether to look for its newer events, which nothing may have named. */
    boolean isWorthSeeking(int creator, long nowMillis) {
        return isStuck(nowMillis) ? !isForker(creator) : mayName(creator, nowMillis);
    }

    private boolean isStuck(long nowMillis) {
        return nowMillis - highestRoundMillis > STUCK_MILLIS;
    }

    private boolean isPardoned(int creator, long nowMillis) {
        return isStuck(nowMillis)
                ? hasReached(creator, highestRound - 1)
                : isFresh(creator, nowMillis) && lastDebtMillis(creator) <= pardonedThroughMillis(nowMillis);
    }

    /** As it stood when it was last added to. */
    private long lastDebtMillis(int creator) {
        return debtUntilMillis[creator] - shunnedMillis[creator];
    }

    private boolean isFresh(int creator, long nowMillis) {
        return hasReached(creator, highestRound - (nowMillis - highestRoundMillis > SLOW_MILLIS ? 0 : FRESH_ROUNDS));
    }

    boolean hasReached(int creator, long round) {
        Event tip = newest[creator];
        return tip != null && tip.round() >= round;
    }

    private long pardonedThroughMillis(long nowMillis) {
        if (pardonedThroughMillis == UNKNOWN || nowMillis != rankedMillis) {
            rankedMillis = nowMillis;
            pardonedThroughMillis = IntStream.range(0, newest.length)
                    .filter(creator -> !isForker(creator) && isFresh(creator, nowMillis))
                    .mapToLong(creator -> isShunned(creator, nowMillis) ? lastDebtMillis(creator) : 0)
                    .sorted()
                    .skip(Roster.supermajority(newest.length) - 1)
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
        }
        return pardonedThroughMillis;
    }

    boolean hasForkers() {
        return !forkers.isEmpty();
    }

    boolean isForker(int creator) {
        return forkers.get(creator);
    }
}
