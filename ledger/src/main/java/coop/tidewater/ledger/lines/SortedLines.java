package coop.tidewater.ledger.lines;

import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.IntFunction;

/** Gathers the entries of {@link LineLog}s into groups. */
final class SortedLines implements Iterator<LineGroup> {
    private static final int DIGIT_BITS = 8;
    private static final int DIGITS = 1 << DIGIT_BITS;

    /** The entries lie far apart, and so many miss the processor's cache together. */
    private static final int FETCHED_AT_ONCE = 64;

    private final long[] lines;
    private final Numbering numbering;
    private final IntFunction<Decoder> entryAt;
    private final Decoder[] fetched = new Decoder[FETCHED_AT_ONCE];
    private final Encoder encoded = new Encoder();
    private int next;

    @SuppressWarnings("UnusedVariable") // Written so that the compiler cannot drop the reads.
    private int prefetched;

    /** @param lines ascending; each has its account's place in the high half, and the place of its entry in the low */
    SortedLines(long[] lines, Numbering numbering, IntFunction<Decoder> entryAt) {
        this.numbering = numbering;
        this.lines = lines;
        this.entryAt = entryAt;
    }

    /** A radix sort, which keeps the order of each account's lines. It uses up the array. */
    static long[] byAccount(long[] lines) {
        long highest = Arrays.stream(lines).max().orElse(0);
        long[] from = lines;
        long[] to = new long[lines.length];
        for (int shift = Integer.SIZE; shift < Long.SIZE && highest >>> shift > 0; shift += DIGIT_BITS) {
            sortByDigit(from, to, shift);
            long[] spare = from;
            from = to;
            to = spare;
        }
        return from;
    }

    private static void sortByDigit(long[] from, long[] to, int shift) {
        var starts = new int[DIGITS + 1];
        for (long line : from) {
            starts[((int) (line >>> shift) & (DIGITS - 1)) + 1]++;
        }
        for (int digit = 0; digit < DIGITS; digit++) {
            starts[digit + 1] += starts[digit];
        }
        for (long line : from) {
            to[starts[(int) (line >>> shift) & (DIGITS - 1)]++] = line;
        }
    }

    @Override
    public boolean hasNext() {
        return next < lines.length;
    }

    @Override
    public LineGroup next() {
        long place = lines[next] >>> Integer.SIZE;
        int first = next;
        LineChain before = LineChain.EMPTY;
        LineGroup.Numbers signed = LineGroup.Numbers.NONE;
        for (encoded.clear();
                hasNext() && lines[next] >>> Integer.SIZE == place && encoded.size() < LineGroup.FULL_BYTES;
                next++) {
            if (next % FETCHED_AT_ONCE == 0) {
                fetch();
            }
            Decoder in = fetched[next % FETCHED_AT_ONCE];
            if (next == first) {
                before = LineChain.decode(in);
            } else {
                LineChain.skip(in);
            }
            signed = signed.and(LineGroup.Numbers.of(in.varint() - 1));
            in.copyRestTo(encoded);
        }
        return new LineGroup(numbering.numberAt(place), next - first, signed, new LinePage(before, encoded.toBytes()));
    }

    private void fetch() {
        int count = Math.min(FETCHED_AT_ONCE, lines.length - next);
        for (int i = 0; i < count; i++) {
            fetched[i] = entryAt.apply((int) lines[next + i]);
        }
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += fetched[i].peek(0) + fetched[i].peek(fetched[i].remaining() - 1);
        }
        prefetched = sum;
    }
}
