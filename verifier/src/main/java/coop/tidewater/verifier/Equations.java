package coop.tidewater.verifier;

import static coop.tidewater.verifier.Curve.ADDEND;
import static coop.tidewater.verifier.Curve.PROJECTIVE_ADDEND;

import coop.tidewater.protocol.crypto.FixedBytes;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SignedMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tests 8 (R + kA - SB) = 0, where A is the key, (R, S) the signature, B the base, and k the hash of R, A and the message. It needs the
 * module {@code jdk.incubator.vector}, takes up to 6 MB and 28 KB for each known key, and is for one thread at a time.
 *
 * <p>Several are tested by the sum of their equations, each times a secret weight of 127 bits. Good ones never fail. The cofactor takes
 * a bad one's term into the group of prime order, where at most one of its 2^127 weights cancels the rest. One of them needs no weight:
 * if it is the only bad one, nothing can cancel it.
 */
public final class Equations {
    public static final int MAX_TOGETHER = 2048;

    /** The most signatures that share a lane. With more, their tables would not stay in the cache. */
    public static final int MAX_ROWS = 8;

    private static final int LANES = Field.LANES;
    private static final int MAX_LANES = 16;
    private static final int PARTS_OF_A_KNOWN_KEY = 8;

    // The shelf's plan.
    private static final int BASE = Curve.FIRST_FREE_PLACE;
    private static final int MINUS_BASE = BASE ^ 1;
    private static final int TABLES = BASE + PROJECTIVE_ADDEND;
    private static final int POINTS = TABLES + LaneSums.placesFor(1, 2 * MAX_ROWS * LANES);
    private static final int SUMS = POINTS + 2 * MAX_TOGETHER * ADDEND;
    private static final int KNOWN_TABLES =
            Math.ceilDiv(SUMS + BucketSum.PLACES, PROJECTIVE_ADDEND) * PROJECTIVE_ADDEND;

    private final Curve curve;
    private final Points points;
    private final Coefficients coefficients = new Coefficients();
    private final BucketSum sum;
    private final LaneSums ofAnyKeys;
    private final LaneSums ofKnownKeys;
    private final Map<PublicKey, Integer> knownKeys = new HashMap<>();

    /** Of the batch in hand. */
    private final Map<PublicKey, Integer> keyNumbers = HashMap.newHashMap(MAX_TOGETHER);

    private final long[][] keySums = new long[MAX_TOGETHER][Scalars.WIDE_LIMBS];
    private final long[] baseSum = new long[Scalars.WIDE_LIMBS];

    public Equations(Arithmetic arithmetic) {
        this(arithmetic, List.of());
    }

    /** @param known keys whose signatures {@link #holdEach} checks by tables that are kept */
    public Equations(Arithmetic arithmetic, List<PublicKey> known) {
        this(arithmetic.newField(placesFor(known.size())), known);
    }

    Equations(Field field, List<PublicKey> known) {
        if (Integer.bitCount(LANES) != 1 || LANES > MAX_LANES) {
            throw new UnsupportedOperationException("vectors of " + LANES + " lanes");
        }
        curve = new Curve(field);
        points = new Points(curve, POINTS);
        sum = new BucketSum(curve, SUMS, MAX_TOGETHER + 1);
        points.shelveBase(BASE);
        ofAnyKeys = new LaneSums(curve, TABLES, 1, MINUS_BASE);
        ofKnownKeys = known.isEmpty() ? ofAnyKeys : new LaneSums(curve, KNOWN_TABLES, PARTS_OF_A_KNOWN_KEY, MINUS_BASE);
        for (int first = 0; first < known.size(); first += LANES) {
            learn(partOf(known, first, LANES), first);
        }
    }

    static int placesFor(int knownKeys) {
        return KNOWN_TABLES + (knownKeys == 0 ? 0 : LaneSums.placesFor(PARTS_OF_A_KNOWN_KEY, knownKeys));
    }

    public static int lanes() {
        return LANES;
    }

    /** A key that is not on the curve stays unknown. */
    private void learn(List<PublicKey> group, int firstNumber) {
        int onCurve = points.shelve(group, 0);
        ofKnownKeys.shelveTables(points.placesFrom(0), firstNumber);
        for (int lane = 0; lane < group.size(); lane++) {
            if (Curve.has(onCurve, lane)) {
                knownKeys.put(group.get(lane), firstNumber + lane);
            }
        }
    }

    /** Whether all hold, by one sum. A key that has signed several of them is one term of it. */
    public boolean holdTogether(List<SignedMessage> batch) {
        if (batch.size() > MAX_TOGETHER) {
            throw new IllegalArgumentException("more than " + MAX_TOGETHER + " signatures");
        }
        var encoded = new ArrayList<FixedBytes>(2 * batch.size());
        batch.forEach(signed -> encoded.add(signed.signature()));
        coefficients.drawWeights(batch.size());
        sum.begin(batch.size());
        keyNumbers.clear();
        Arrays.fill(baseSum, 0);
        for (int index = 0; index < batch.size(); index++) {
            SignedMessage signed = batch.get(index);
            if (!signed.isWellFormed()) {
                return false;
            }
            coefficients.read(signed);
            coefficients.weigh(index, sumFor(signed.key(), encoded), baseSum);
            sum.addHalf(points.placeOf(index), coefficients.weight);
        }
        for (int key = 0; key < keyNumbers.size(); key++) {
            sum.addFull(points.placeOf(batch.size() + key), Coefficients.reduced(keySums[key]));
        }
        sum.addFull(MINUS_BASE, Coefficients.reduced(baseSum));
        return shelveAll(encoded) && sum.isSmall();
    }

    private long[] sumFor(PublicKey key, List<FixedBytes> encoded) {
        int next = keyNumbers.size();
        Integer earlier = keyNumbers.putIfAbsent(key, next);
        if (earlier != null) {
            return keySums[earlier];
        }
        encoded.add(key);
        Arrays.fill(keySums[next], 0);
        return keySums[next];
    }

    /** False if one is not on the curve. */
    private boolean shelveAll(List<FixedBytes> encoded) {
        for (int first = 0; first < encoded.size(); first += Points.AT_ONCE) {
            List<FixedBytes> some = partOf(encoded, first, Points.AT_ONCE);
            if (Integer.bitCount(points.shelve(some, first)) < some.size()) {
                return false;
            }
        }
        return true;
    }

    /**
     * Deals them to the lanes, up to {@link #MAX_ROWS} to each, and tests each lane's sum. So a bad signature casts doubt on few others.
     *
     * @return for each, whether all in its lane hold
     */
    public boolean[] holdByLane(List<SignedMessage> batch) {
        var verdicts = new boolean[batch.size()];
        for (int first = 0; first < batch.size(); first += MAX_ROWS * LANES) {
            List<SignedMessage> dealt = partOf(batch, first, MAX_ROWS * LANES);
            note(verdicts, first, dealt.size(), solveForAnyKeys(dealt));
        }
        return verdicts;
    }

    /** One equation in each lane. It uses no chance, and a bad signature costs no more than a good one. */
    public boolean[] holdEach(List<SignedMessage> batch) {
        var verdicts = new boolean[batch.size()];
        for (int first = 0; first < batch.size(); first += LANES) {
            List<SignedMessage> row = partOf(batch, first, LANES);
            note(verdicts, first, row.size(), areKnown(row) ? solveForKnownKeys(row) : solveForAnyKeys(row));
        }
        return verdicts;
    }

    private boolean areKnown(List<SignedMessage> row) {
        for (SignedMessage signed : row) {
            if (!knownKeys.containsKey(signed.key())) {
                return false;
            }
        }
        return true;
    }

    private static void note(boolean[] verdicts, int first, int count, int holdingLanes) {
        for (int index = 0; index < count; index++) {
            verdicts[first + index] = Curve.has(holdingLanes, index % LANES);
        }
    }

    /** Returns a bit for each lane whose sum holds. The first row has no weights. */
    private int solveForAnyKeys(List<SignedMessage> dealt) {
        int rows = Math.ceilDiv(dealt.size(), LANES);
        int unsound = 0;
        for (int row = 0; row < rows; row++) {
            unsound |= shelveRow(partOf(dealt, row * LANES, LANES), row);
        }
        coefficients.drawWeights(dealt.size());
        ofAnyKeys.begin(rows);
        for (int lane = 0; lane < Math.min(LANES, dealt.size()); lane++) {
            coefficients.read(dealt.get(lane));
            ofAnyKeys.setKey(0, lane, keyOf(0) + lane, coefficients.challenge);
            Arrays.fill(baseSum, 0);
            System.arraycopy(coefficients.response, 0, baseSum, 0, Scalars.LIMBS);
            for (int row = 1, index = LANES + lane; index < dealt.size(); row++, index += LANES) {
                Arrays.fill(keySums[0], 0);
                coefficients.read(dealt.get(index));
                coefficients.weigh(index, keySums[0], baseSum);
                ofAnyKeys.setKey(row, lane, keyOf(row) + lane, Coefficients.reduced(keySums[0]));
                ofAnyKeys.setCommitment(row, lane, commitmentOf(row) + lane, coefficients.weight);
            }
            ofAnyKeys.setBase(lane, Coefficients.reduced(baseSum));
        }
        ofAnyKeys.sum(LANES);
        return holdingLanes() & ~unsound;
    }

    /** The number of the first lane's point, and of its table. */
    private static int commitmentOf(int row) {
        return 2 * row * LANES;
    }

    private static int keyOf(int row) {
        return commitmentOf(row) + LANES;
    }

    /** Decompresses R and A, and makes their tables. Returns a bit for each signature that is bad whatever its equation says. */
    int shelveRow(List<SignedMessage> group, int row) {
        var encoded = new FixedBytes[Points.AT_ONCE];
        for (int lane = 0; lane < LANES; lane++) {
            SignedMessage signed = group.get(Math.min(lane, group.size() - 1));
            encoded[lane] = signed.signature();
            encoded[LANES + lane] = signed.key();
        }
        int onCurve = points.shelve(Arrays.asList(encoded), commitmentOf(row));
        ofAnyKeys.shelveTables(points.placesFrom(keyOf(row)), keyOf(row));
        if (row > 0) {
            ofAnyKeys.shelveTables(points.placesFrom(commitmentOf(row)), commitmentOf(row));
        }
        return ~(wellFormed(group) & onCurve & (onCurve >>> LANES)) & ((1 << group.size()) - 1);
    }

    private int solveForKnownKeys(List<SignedMessage> row) {
        var commitments = new ArrayList<FixedBytes>(LANES);
        row.forEach(signed -> commitments.add(signed.signature()));
        int onCurve = points.shelve(commitments, commitmentOf(0));
        ofKnownKeys.begin(1);
        for (int lane = 0; lane < row.size(); lane++) {
            coefficients.read(row.get(lane));
            int key = Objects.requireNonNull(knownKeys.get(row.get(lane).key()));
            ofKnownKeys.setKey(0, lane, key, coefficients.challenge);
            ofKnownKeys.setBase(lane, coefficients.response);
        }
        ofKnownKeys.sum(row.size());
        return holdingLanes() & wellFormed(row) & onCurve;
    }

    private int holdingLanes() {
        curve.addAffine(points.placesFrom(commitmentOf(0)), 0);
        return curve.smallLanes();
    }

    private static int wellFormed(List<SignedMessage> group) {
        int lanes = 0;
        for (int lane = 0; lane < group.size(); lane++) {
            lanes |= group.get(lane).isWellFormed() ? 1 << lane : 0;
        }
        return lanes;
    }

    private static <T> List<T> partOf(List<T> all, int first, int most) {
        return all.subList(first, Math.min(all.size(), first + most));
    }
}
