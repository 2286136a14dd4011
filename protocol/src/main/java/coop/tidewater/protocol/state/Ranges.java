package coop.tidewater.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A small set of numbers, kept as ranges that do not touch. It never changes. */
public final class Ranges {
    public static final Ranges NONE = new Ranges(new long[0]);

    /** Strictly ascending: each range's first number, then the number after its last. */
    private final long[] edges;

    /** What its edges take when they are encoded. A busy account asks for that with each action. */
    private final int stepBytes;

    private Ranges(long[] edges) {
        this(edges, stepBytesOf(edges, 0, edges.length));
    }

    private Ranges(long[] edges, int stepBytes) {
        this.edges = edges;
        this.stepBytes = stepBytes;
    }

    /** @param ascending with no number twice */
    public static Ranges of(LongStream ascending) {
        long[] numbers = ascending.toArray();
        LongStream.Builder edges = LongStream.builder();
        for (int i = 0; i < numbers.length; i++) {
            if (i == 0 || numbers[i - 1] + 1 < numbers[i]) {
                edges.add(numbers[i]);
            }
            if (i == numbers.length - 1 || numbers[i] + 1 < numbers[i + 1]) {
                edges.add(numbers[i] + 1);
            }
        }
        return new Ranges(edges.build().toArray());
    }

    public LongStream stream() {
        return LongStream.range(0, count()).flatMap(i -> LongStream.range(edges[2 * (int) i], edges[2 * (int) i + 1]));
    }

    public boolean isEmpty() {
        return edges.length == 0;
    }

    /** How many numbers it has. */
    public long size() {
        return IntStream.range(0, count())
                .mapToLong(i -> edges[2 * i + 1] - edges[2 * i])
                .sum();
    }

    public Ranges without(long number) {
        return contains(number) ? of(stream().filter(other -> other != number)) : this;
    }

    int count() {
        return edges.length / 2;
    }

    /** The number after the highest; there must be one. */
    long end() {
        return edges[edges.length - 1];
    }

    public boolean contains(long number) {
        return edgesUpTo(number) % 2 == 1;
    }

    /** The lowest of its numbers from that one up. */
    Optional<Long> firstFrom(long number) {
        int at = edgesUpTo(number);
        return at == edges.length ? Optional.empty() : Optional.of(Math.max(number, edges[at - at % 2]));
    }

    /** Whether adding this number would make one more range. */
    boolean isApartFrom(long number) {
        return !contains(number - 1) && !contains(number + 1);
    }

    /** The number must not be in the set yet. */
    public Ranges with(long number) {
        int at = edgesUpTo(number);
        int from = at > 0 && edges[at - 1] == number ? at - 1 : at;
        int until = at < edges.length && edges[at] == number + 1 ? at + 1 : at;
        // An edge that touches the number goes, and on a side that has none, one comes.
        var changed = new long[edges.length + 2 - 2 * (until - from)];
        System.arraycopy(edges, 0, changed, 0, from);
        int next = from;
        if (from == at) {
            changed[next++] = number;
        }
        if (until == at) {
            changed[next++] = number + 1;
        }
        System.arraycopy(edges, until, changed, next, edges.length - until);
        return new Ranges(
                changed, stepBytes - stepBytesOf(edges, from, until + 1) + stepBytesOf(changed, from, next + 1));
    }

    private static int stepBytesOf(long[] edges, int from, int until) {
        int bytes = 0;
        for (int i = from; i < Math.min(until, edges.length); i++) {
            bytes += Encoder.varintBytes(edges[i] - (i == 0 ? 0 : edges[i - 1]));
        }
        return bytes;
    }

    /** With a base of 0. */
    int encodedBytes() {
        return Encoder.varintBytes(count()) + stepBytes;
    }

    /** All of {@code higher} must lie above all of these. */
    Ranges followedBy(Ranges higher) {
        return join(higher.edges);
    }

    Ranges lowest(int count) {
        return head(2 * count);
    }

    Ranges withoutLowest(int count) {
        return new Ranges(Arrays.copyOfRange(edges, 2 * count, edges.length));
    }

    private Ranges head(int edgeCount) {
        return new Ranges(Arrays.copyOf(edges, edgeCount));
    }

    private Ranges join(long[] higher) {
        int shared = edges.length > 0 && higher.length > 0 && end() == higher[0] ? 1 : 0;
        long[] joined = Arrays.copyOf(edges, edges.length + higher.length - 2 * shared);
        System.arraycopy(higher, shared, joined, edges.length - shared, higher.length - shared);
        int kept = edges.length - shared;
        return new Ranges(
                joined, stepBytes - stepBytesOf(edges, kept, edges.length) + stepBytesOf(joined, kept, joined.length));
    }

    private int edgesUpTo(long number) {
        int found = Arrays.binarySearch(edges, number);
        return found >= 0 ? found + 1 : -found - 1;
    }

    public static Ranges decode(Decoder in, long base, int maxCount) {
        var edges = new long[2 * in.varint(maxCount)];
        long edge = base;
        for (int i = 0; i < edges.length; i++) {
            long step = in.varint();
            edge += step;
            require((step > 0 || i == 0) && edge >= 0, "used numbers are not ascending ranges");
            edges[i] = edge;
        }
        return new Ranges(edges);
    }

    /** Each edge is written as its distance from the one before, and the first as its distance from {@code base}. */
    public void encode(Encoder out, long base) {
        out.varint(count());
        for (int i = 0; i < edges.length; i++) {
            out.varint(edges[i] - (i == 0 ? base : edges[i - 1]));
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Ranges ranges && Arrays.equals(edges, ranges.edges);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(edges);
    }

    @Override
    public String toString() {
        return Arrays.toString(edges);
    }
}
