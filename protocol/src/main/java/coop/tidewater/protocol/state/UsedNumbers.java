package coop.tidewater.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;

/**
 * The action numbers that a signer has used, as ranges, so that actions may arrive in any order and a gap blocks nothing.
 *
 * <p>When there would be more than {@link #MAX_RANGES}, the lowest range is dropped, and every number up to its end is
 * <em>retired</em>: it can never be used, but the account no longer says whether it was. So a number is never used
 * twice, and stays usable at least until {@code MAX_RANGES} higher ones have overtaken it.
 *
 * <p>A treasury may hold thousands of ranges and add thousands of numbers in one block, so this is the one part of a
 * record that is changed in place, and only by the ledger, in its own decoded copy.
 */
public final class UsedNumbers {
    public static final int MAX_RANGES = 1 << 15;

    public enum Use {
        FREE,
        USED,
        RETIRED
    }

    private long retiredBelow;
    /** Strictly ascending: each range's first number, then the number after its last. */
    private long[] edges;

    private int edgeCount;

    private UsedNumbers(long retiredBelow, long[] edges) {
        this.retiredBelow = retiredBelow;
        this.edges = edges;
        this.edgeCount = edges.length;
    }

    public static UsedNumbers none() {
        return new UsedNumbers(0, new long[0]);
    }

    public Use use(long number) {
        if (number < retiredBelow) {
            return Use.RETIRED;
        }
        return edgesUpTo(number) % 2 == 1 ? Use.USED : Use.FREE;
    }

    /** The lowest number above all that are used. */
    public long next() {
        return edgeCount == 0 ? retiredBelow : edges[edgeCount - 1];
    }

    public int rangeCount() {
        return edgeCount / 2;
    }

    public void add(long number) {
        int at = edgesUpTo(number);
        if (number < retiredBelow || at % 2 == 1) {
            throw new IllegalArgumentException("number " + number + " is not free");
        }
        boolean touchesLower = at > 0 && edges[at - 1] == number;
        boolean touchesHigher = at < edgeCount && edges[at] == number + 1;
        if (touchesLower && touchesHigher) {
            removeTwoEdges(at - 1);
        } else if (touchesLower) {
            edges[at - 1]++;
        } else if (touchesHigher) {
            edges[at]--;
        } else {
            insertRange(at, number);
        }
        if (rangeCount() > MAX_RANGES) {
            retiredBelow = edges[1];
            removeTwoEdges(0);
        }
    }

    private int edgesUpTo(long number) {
        int found = Arrays.binarySearch(edges, 0, edgeCount, number);
        return found >= 0 ? found + 1 : -found - 1;
    }

    private void removeTwoEdges(int at) {
        edgeCount -= 2;
        System.arraycopy(edges, at + 2, edges, at, edgeCount - at);
    }

    private void insertRange(int at, long number) {
        if (edgeCount == edges.length) {
            edges = Arrays.copyOf(edges, 2 * edgeCount + 2);
        }
        System.arraycopy(edges, at, edges, at + 2, edgeCount - at);
        edges[at] = number;
        edges[at + 1] = number + 1;
        edgeCount += 2;
    }

    public static UsedNumbers decode(Decoder in) {
        long retiredBelow = in.varint();
        var edges = new long[2 * in.varint(Math.min(MAX_RANGES, in.remaining()))];
        long edge = retiredBelow;
        for (int i = 0; i < edges.length; i++) {
            long step = in.varint();
            edge += step;
            require((step > 0 || i == 0) && edge >= 0, "used numbers are not ascending ranges");
            edges[i] = edge;
        }
        return new UsedNumbers(retiredBelow, edges);
    }

    /** Each edge is written as its distance from the one before. */
    public void encode(Encoder out) {
        out.varint(retiredBelow).varint(rangeCount());
        for (int i = 0; i < edgeCount; i++) {
            out.varint(edges[i] - (i == 0 ? retiredBelow : edges[i - 1]));
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof UsedNumbers used
                && retiredBelow == used.retiredBelow
                && Arrays.equals(edges, 0, edgeCount, used.edges, 0, used.edgeCount);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(next());
    }

    @Override
    public String toString() {
        return rangeCount() + " ranges from " + retiredBelow + " to " + next();
    }
}
