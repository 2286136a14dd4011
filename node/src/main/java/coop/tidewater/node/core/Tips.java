package coop.tidewater.node.core;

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
    private static final long UNKNOWN = -1;

    private final @Nullable Event[] newest;
    private final BitSet forkers = new BitSet();
    private final long[] shunnedMillis;
    private final long[] debtUntilMillis;
    private final long[] caughtMillis;

    private long rankedMillis;
    private long pardonedThroughMillis = UNKNOWN;

    Tips(int rosterSize) {
        caughtMillis = new long[rosterSize];
        shunnedMillis = new long[rosterSize];
        debtUntilMillis = new long[rosterSize];
        newest = new Event[rosterSize];
    }

    void admitted(Event event) {
        if (event.ref().packedSlot() > slotOf(event.creator())) {
            newest[event.creator()] = event;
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

    /** How many creators have reached this round, of those that may be named: the rest do not help it. */
    long countFrom(long round, long nowMillis) {
        return Arrays.stream(newest)
                .filter(tip -> tip != null && tip.round() >= round && mayName(tip.creator(), nowMillis))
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
        debtUntilMillis[creator] = (isShunned(creator, nowMillis) ? debtUntilMillis[creator] : nowMillis) + debtMillis;
        shunnedMillis[creator] = nowMillis;
        pardonedThroughMillis = UNKNOWN;
    }

    private boolean isShunned(int creator, long nowMillis) {
        return nowMillis < Math.min(debtUntilMillis[creator], shunnedMillis[creator] + MAX_SHUN_MILLIS);
    }

    /** Shunning is no verdict. Those with the least debt are named anyway, as far as it takes to make a supermajority. */
    boolean mayName(int creator, long nowMillis) {
        return !isForker(creator)
                && (!isShunned(creator, nowMillis) || debtUntilMillis[creator] <= pardonedThroughMillis(nowMillis));
    }

    private long pardonedThroughMillis(long nowMillis) {
        if (pardonedThroughMillis == UNKNOWN || nowMillis != rankedMillis) {
            rankedMillis = nowMillis;
            pardonedThroughMillis = IntStream.range(0, newest.length)
                    .filter(creator -> !isForker(creator))
                    .mapToLong(creator -> isShunned(creator, nowMillis) ? debtUntilMillis[creator] : 0)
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
