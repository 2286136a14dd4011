package coop.tidewater.verifier;

import static coop.tidewater.verifier.Curve.PROJECTIVE_ADDEND;
import static coop.tidewater.verifier.Field.LANES;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * kA - SB in each lane, by Straus's method. The scalars are cut into equal <em>parts</em>, and each part has its own table of a point's
 * multiples. So n parts need an n-th of the doublings, which pays for a key whose tables are used again and again.
 */
final class LaneSums {
    private static final int SCALAR_BITS = 256;
    private static final int KEY_WIDTH = 4, BASE_WIDTH = 8;
    private static final int[] KEY_WIDTHS = windowsOf(KEY_WIDTH), BASE_WIDTHS = windowsOf(BASE_WIDTH);
    private static final int KEY_TABLE = placesOfTable(KEY_WIDTH), BASE_TABLE = placesOfTable(BASE_WIDTH);

    private final Curve curve;
    private final int parts;
    private final int partBits;
    private final int firstKeyTable;
    private final short[] keyDigits = new short[KEY_WIDTHS.length * LANES];
    private final short[] baseDigits = new short[BASE_WIDTHS.length * LANES];

    // By lane.
    private final int[] keyTables = new int[LANES];
    private final int[] baseTables = new int[LANES];
    private final int[] places = new int[LANES];

    /** @param minusBase its addend */
    LaneSums(Curve curve, int firstPlace, int parts, int minusBase) {
        this.curve = curve;
        this.parts = parts;
        this.partBits = SCALAR_BITS / parts;
        this.firstKeyTable = firstPlace + parts * BASE_TABLE;
        Arrays.fill(baseTables, firstPlace);
        Arrays.fill(keyTables, firstKeyTable);
        Arrays.fill(places, minusBase);
        shelveTables(places, firstPlace, BASE_TABLE, 0);
    }

    static int placesFor(int parts, int keys) {
        return parts * (BASE_TABLE + Math.ceilDiv(keys, LANES) * LANES * KEY_TABLE);
    }

    private static int placesOfTable(int width) {
        return ((1 << (width - 1)) + 1) * PROJECTIVE_ADDEND;
    }

    private static int[] windowsOf(int width) {
        return IntStream.range(0, SCALAR_BITS / width).map(_ -> width).toArray();
    }

    /** Lane i's addend becomes the key with the number {@code firstKey + i}. */
    void shelveKeys(int[] addends, int firstKey) {
        shelveTables(addends, tablesOf(firstKey), KEY_TABLE, parts * KEY_TABLE);
    }

    private int tablesOf(int key) {
        return firstKeyTable + key * parts * KEY_TABLE;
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

    void set(int lane, int key, long[] challenge, long[] response) {
        keyTables[lane] = tablesOf(key);
        Scalars.digits(keyDigits, lane, LANES, challenge, KEY_WIDTHS);
        Scalars.digits(baseDigits, lane, LANES, response, BASE_WIDTHS);
    }

    /** Into the working point. A lane that was not set computes rubbish, which reaches no other lane. */
    void sum() {
        curve.clear();
        for (int bit = partBits - KEY_WIDTH; bit >= 0; bit -= KEY_WIDTH) {
            for (int part = 0; part < parts; part++) {
                addMultiples(keyTables, part * KEY_TABLE, keyDigits, (part * partBits + bit) / KEY_WIDTH);
                if (bit % BASE_WIDTH == 0) {
                    addMultiples(baseTables, part * BASE_TABLE, baseDigits, (part * partBits + bit) / BASE_WIDTH);
                }
            }
            if (bit > 0) {
                curve.doubleTimes(KEY_WIDTH);
            }
        }
    }

    private void addMultiples(int[] tables, int offset, short[] digits, int window) {
        for (int lane = 0; lane < LANES; lane++) {
            int digit = digits[window * LANES + lane];
            places[lane] = tables[lane] + offset + Math.abs(digit) * PROJECTIVE_ADDEND + (digit >>> 31);
        }
        curve.addProjective(places);
    }
}
