package coop.tidewater.verifier;

import static coop.tidewater.verifier.Curve.PROJECTIVE_ADDEND;
import static coop.tidewater.verifier.Field.LANES;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A sum of multiples of points in each lane, by Straus's method: one of the base, one of a key in each <em>row</em>, and one of a
 * commitment in each row but the first.
 *
 * <p>The scalars are cut into equal <em>parts</em>, and each part has its own table of a point's multiples. So n parts need an n-th of
 * the doublings, which pays for a key whose tables are used again and again. Lanes that would be idle then take some of the parts.
 */
final class LaneSums {
    private static final int SCALAR_BITS = 256, WEIGHT_BITS = 128;
    private static final int POINT_WIDTH = 4, BASE_WIDTH = 8;
    private static final int POINT_TABLE = placesOfTable(POINT_WIDTH), BASE_TABLE = placesOfTable(BASE_WIDTH);

    /** One multiple in each lane. */
    private final class Term {
        private final int[] widths;
        private final short[] digits;
        private final int[] tables = new int[LANES];

        Term(int bits, int width) {
            widths = IntStream.range(0, bits / width).map(_ -> width).toArray();
            digits = new short[widths.length * LANES];
        }

        /** With just one part, a lane that stays so adds only the identity, with which the base's table begins. */
        void clear() {
            Arrays.fill(digits, (short) 0);
            Arrays.fill(tables, firstBaseTable);
        }

        void set(int lane, int table, long[] scalar) {
            tables[lane] = table;
            Scalars.digits(digits, lane, LANES, scalar, widths);
        }

        /** The first lanes add their digits at this bit of this part. The next as many add those of the next part, and so on. */
        void add(int firstPart, int bit, int ownLanes) {
            int tablePlaces = placesOfTable(widths[0]);
            int windowsOfAPart = partBits / widths[0];
            int window = firstPart * windowsOfAPart + bit / widths[0];
            for (int lane = 0, part = firstPart; lane < LANES; part++, window += windowsOfAPart) {
                for (int owner = 0; owner < ownLanes; owner++) {
                    int digit = digits[window * LANES + owner];
                    places[lane++] =
                            tables[owner] + part * tablePlaces + Math.abs(digit) * PROJECTIVE_ADDEND + (digit >>> 31);
                }
            }
            curve.addProjective(places);
        }
    }

    private final Curve curve;
    private final int parts;
    private final int partBits;
    private final int firstShare;
    private final int firstBaseTable;
    private final int firstPointTable;
    private final Term base = new Term(SCALAR_BITS, BASE_WIDTH);
    private final Term[] keys = new Term[Equations.MAX_ROWS];
    private final Term[] commitments = new Term[Equations.MAX_ROWS];
    private final int[] places = new int[LANES];
    private int rows;

    /** @param minusBase its addend */
    LaneSums(Curve curve, int firstPlace, int parts, int minusBase) {
        this.curve = curve;
        this.parts = parts;
        this.partBits = SCALAR_BITS / parts;
        this.firstShare = firstPlace;
        this.firstBaseTable = firstShare + LANES * PROJECTIVE_ADDEND;
        this.firstPointTable = firstBaseTable + parts * BASE_TABLE;
        Arrays.setAll(keys, _ -> new Term(SCALAR_BITS, POINT_WIDTH));
        Arrays.setAll(commitments, _ -> new Term(WEIGHT_BITS, POINT_WIDTH));
        Arrays.fill(places, minusBase);
        shelveTables(places, firstBaseTable, BASE_TABLE, 0);
    }

    static int placesFor(int parts, int points) {
        return LANES * PROJECTIVE_ADDEND + parts * (BASE_TABLE + Math.ceilDiv(points, LANES) * LANES * POINT_TABLE);
    }

    private static int placesOfTable(int width) {
        return ((1 << (width - 1)) + 1) * PROJECTIVE_ADDEND;
    }

    /** Lane i's addend becomes the point with the number {@code firstPoint + i}. */
    void shelveTables(int[] addends, int firstPoint) {
        shelveTables(addends, tablesOf(firstPoint), POINT_TABLE, parts * POINT_TABLE);
    }

    private int tablesOf(int point) {
        return firstPointTable + point * parts * POINT_TABLE;
    }

    private void shelveTables(int[] addends, int first, int tablePlaces, int stride) {
        curve.clear();
        for (int part = 0; part < parts; part++) {
            curve.shelveProjective(first + part * tablePlaces, stride);
        }
        curve.addAffine(addends, 0);
        for (int part = 0; part < parts; part++) {
            if (part > 0) {
                curve.clear();
                curve.addProjective(places);
                curve.doubleTimes(partBits);
            }
            shelveMultiples(first + part * tablePlaces, tablePlaces, stride);
        }
    }

    /** Of the working point, from once on. Leaves that first one's places in {@link #places}. */
    private void shelveMultiples(int table, int tablePlaces, int stride) {
        Arrays.setAll(places, lane -> table + PROJECTIVE_ADDEND + lane * stride);
        curve.shelveProjective(places[0], stride);
        for (int place = places[0] + PROJECTIVE_ADDEND; place < table + tablePlaces; place += PROJECTIVE_ADDEND) {
            curve.addProjective(places);
            curve.shelveProjective(place, stride);
        }
    }

    /** @param rowCount just one, if there are several parts */
    void begin(int rowCount) {
        rows = rowCount;
        base.clear();
        for (int row = 0; row < rows; row++) {
            keys[row].clear();
            commitments[row].clear();
        }
    }

    void setBase(int lane, long[] scalar) {
        base.set(lane, firstBaseTable, scalar);
    }

    void setKey(int row, int lane, int point, long[] scalar) {
        keys[row].set(lane, tablesOf(point), scalar);
    }

    void setCommitment(int row, int lane, int point, long[] weight) {
        commitments[row].set(lane, tablesOf(point), weight);
    }

    /** Into the working point of so many first lanes. The others get rubbish. */
    void sum(int usedLanes) {
        int ownLanes = Math.max(lanesFor(usedLanes), LANES / parts);
        curve.clear();
        for (int bit = partBits - POINT_WIDTH; bit >= 0; bit -= POINT_WIDTH) {
            for (int part = 0; part < parts; part += LANES / ownLanes) {
                addWindow(part, bit, ownLanes);
            }
            if (bit > 0) {
                curve.doubleTimes(POINT_WIDTH);
            }
        }
        for (int half = LANES / 2; half >= ownLanes; half /= 2) {
            addUpperShares(half);
        }
    }

    /** The next power of two. */
    static int lanesFor(int sums) {
        return Integer.highestOneBit(2 * sums - 1);
    }

    private void addWindow(int part, int bit, int ownLanes) {
        for (int row = 0; row < rows; row++) {
            keys[row].add(part, bit, ownLanes);
            if (row > 0 && bit < WEIGHT_BITS) {
                commitments[row].add(part, bit, ownLanes);
            }
        }
        if (bit % BASE_WIDTH == 0) {
            base.add(part, bit, ownLanes);
        }
    }

    /** Each of so many first lanes adds the point of the lane so many further on. */
    private void addUpperShares(int half) {
        for (int lane = 0; lane < LANES; lane++) {
            places[lane] = firstShare + lane % half * Curve.POINT;
            if (lane < half) {
                curve.shelvePoint(places[lane], half + lane);
            }
        }
        curve.addPoint(places, 0);
    }
}
