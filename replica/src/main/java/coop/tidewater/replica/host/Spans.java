package coop.tidewater.replica.host;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** Histograms of why rounds last as long as they do, and of an event's age at each stage. For metrics and the simulator's report alike. */
public final class Spans {
    public enum Span {
        /** From one own event to the next, while anything waits to be ordered. */
        ROUND,
        /** What {@link Tempo} wanted that to be. */
        ROUND_WANTED,
        /** From the beat until the graph held a supermajority of sources. */
        QUORUM_WAIT,
        /** From the later of those two until the event was made: the thread was late, or sources were passed over. */
        STEP_DELAY,
        /** The part of that after its first try. */
        PASSED_OVER,
        /** If the graph was waited for: how long after most others the last source was made. */
        LAST_SOURCE_MADE,
        /** And how long it then took to be admitted here. */
        LAST_SOURCE_TRIP,
        /** What a peer's event took to come, beyond the quickest on its link. */
        TRIP_DELAY,

        /** The part of that in this node's own queue of inputs. */
        INPUT_WAIT,

        /** How long it then waited for its parents. */
        PARENT_WAIT,

        // The age of an own event.
        PUSHED,
        ORDERED,
        APPLIED,
        SIGNED,
        CERTIFIED;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Each is an eighth above the last up to two seconds, and then twice the last. */
    private static final long[] BOUNDS_MILLIS = LongStream.iterate(
                    0, bound -> bound < 60_000, bound -> bound + (bound < 2_000 ? Math.max(2, bound / 8) : bound))
            .toArray();

    private final long[][] counts = new long[Span.values().length][BOUNDS_MILLIS.length + 1];
    private final long[] sumsMillis = new long[Span.values().length];

    private final Map<Integer, Long> awaitedMillisBySeat = new ConcurrentHashMap<>();

    /** The buckets' upper bounds. One more bucket has none. */
    public static LongStream boundsMillis() {
        return Arrays.stream(BOUNDS_MILLIS);
    }

    /** Less than no time counts as none. */
    public void add(Span span, long millis) {
        int place = Arrays.binarySearch(BOUNDS_MILLIS, millis);
        counts[span.ordinal()][place < 0 ? -place - 1 : place]++;
        sumsMillis[span.ordinal()] += Math.max(0, millis);
    }

    /** That seat's event was the last source, and came so long after the beat. */
    public void awaited(int seat, long millis) {
        awaitedMillisBySeat.merge(seat, millis, Long::sum);
    }

    public Map<Integer, Long> awaitedMillisBySeat() {
        return new TreeMap<>(awaitedMillisBySeat);
    }

    public void add(Spans other, int times) {
        for (int span = 0; span < counts.length; span++) {
            sumsMillis[span] += times * other.sumsMillis[span];
            for (int bucket = 0; bucket < counts[span].length; bucket++) {
                counts[span][bucket] += times * other.counts[span][bucket];
            }
        }
    }

    /** By bucket. From another thread they may be a little old. */
    public long[] countsOf(Span span) {
        return counts[span.ordinal()].clone();
    }

    public long sumMillisOf(Span span) {
        return sumsMillis[span.ordinal()];
    }

    /** Takes the samples of a bucket to be spread evenly over it. */
    public long millisAt(Span span, double quantile) {
        long[] buckets = counts[span.ordinal()];
        double rank = quantile * (double) Arrays.stream(buckets).sum() - (double) buckets[0];
        double millis = 0;
        for (int bucket = 1; rank > 0 && bucket < BOUNDS_MILLIS.length; bucket++) {
            double part = Math.min(1, rank / (double) buckets[bucket]);
            millis += part * (double) (BOUNDS_MILLIS[bucket] - BOUNDS_MILLIS[bucket - 1]);
            rank -= (double) buckets[bucket];
        }
        return Math.round(millis);
    }
}
