package coop.tidewater.verifier;

import static coop.tidewater.verifier.Curve.ADDEND;
import static coop.tidewater.verifier.Curve.PROJECTIVE_ADDEND;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SignedMessage;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Tests 8 (R + kA - SB) = 0, where A is the key, (R, S) the signature, B the base, and k the hash of R, A and the message. It needs the
 * module {@code jdk.incubator.vector}, takes up to 4 MB and 28 KB for each known key, and is for one thread at a time.
 */
public final class Equations {
    public static final int MAX_TOGETHER = 512;

    private static final int LANES = Field.LANES;
    private static final int MAX_LANES = 16;
    private static final int COMMITMENTS = 0, KEYS = 1;
    private static final int ELEMENT_BYTES = 32, ELEMENT_WORDS = 4, WEIGHT_BYTES = 16;
    private static final int PRODUCT_TOP = Scalars.LIMBS + Scalars.HALF_LIMBS - 2;

    private static final int PARTS_OF_A_KNOWN_KEY = 8;

    // The shelf's plan.
    private static final int BASE = Curve.FIRST_FREE_PLACE;
    private static final int MINUS_BASE = BASE ^ 1;
    private static final int TABLES = BASE + PROJECTIVE_ADDEND;
    private static final int POINTS = TABLES + LaneSums.placesFor(1, LANES);
    private static final int SUMS = POINTS + MAX_TOGETHER * Curve.SETS * ADDEND;
    private static final int KNOWN_TABLES =
            Math.ceilDiv(SUMS + BucketSum.PLACES, PROJECTIVE_ADDEND) * PROJECTIVE_ADDEND;

    private final Curve curve;
    private final BucketSum sum;
    private final LaneSums ofAnyKeys;
    private final LaneSums ofKnownKeys;
    private final Map<PublicKey, Integer> knownKeys = new HashMap<>();
    private final MessageDigest sha512;

    /** A stream under a secret key, so that nobody can foresee a weight, and none is used twice. */
    private final Cipher randomness;

    private final long[] words = new long[2 * ELEMENT_WORDS + 1];
    private final long[] challenge = new long[Scalars.WIDE_LIMBS];
    private final long[] response = new long[Scalars.LIMBS];
    private final long[] weight = new long[Scalars.HALF_LIMBS];
    private final long[] keyScalar = new long[Scalars.WIDE_LIMBS];
    private final long[] baseScalar = new long[Scalars.WIDE_LIMBS];
    private final int[] places = new int[LANES];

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
        sum = new BucketSum(curve, SUMS, MAX_TOGETHER + 1);
        var secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        try {
            sha512 = MessageDigest.getInstance("SHA-512");
            randomness = Cipher.getInstance("AES/CTR/NoPadding");
            randomness.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(secret, "AES"), new IvParameterSpec(new byte[16]));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-512 and AES", e);
        }
        shelveBase();
        ofAnyKeys = new LaneSums(curve, TABLES, 1, MINUS_BASE);
        ofKnownKeys = known.isEmpty() ? ofAnyKeys : new LaneSums(curve, KNOWN_TABLES, PARTS_OF_A_KNOWN_KEY, MINUS_BASE);
        for (int first = 0; first < known.size(); first += LANES) {
            learn(groupAt(first, known), first);
        }
    }

    static int placesFor(int knownKeys) {
        return KNOWN_TABLES + (knownKeys == 0 ? 0 : LaneSums.placesFor(PARTS_OF_A_KNOWN_KEY, knownKeys));
    }

    public static int lanes() {
        return LANES;
    }

    private void shelveBase() {
        BigInteger y =
                BigInteger.valueOf(5).modInverse(Field.PRIME).shiftLeft(2).mod(Field.PRIME);
        Arrays.setAll(words, word -> y.shiftRight(Long.SIZE * word).longValue());
        for (int lane = 0; lane < LANES; lane++) {
            curve.setCompressed(KEYS, lane, words);
        }
        curve.takeRoots(Curve.SETS);
        curve.shelveDecompressed(KEYS, 0, BASE, 0);
    }

    /** A key that is not on the curve stays unknown. */
    private void learn(List<PublicKey> group, int firstNumber) {
        int odd = 0;
        for (int lane = 0; lane < group.size(); lane++) {
            odd |= setCompressed(KEYS, lane, group.get(lane).bytes()) << lane;
        }
        curve.takeRoots(Curve.SETS);
        int onCurve = shelveDecompressed(KEYS, odd, 0);
        ofKnownKeys.shelveKeys(placesOf(KEYS), firstNumber);
        for (int lane = 0; lane < group.size(); lane++) {
            if (Curve.has(onCurve, lane)) {
                knownKeys.put(group.get(lane), firstNumber + lane);
            }
        }
    }

    /**
     * Whether all hold, by the sum of their equations, each times a secret weight of 127 bits. Good ones never fail. The cofactor takes
     * a bad one's term into the group of prime order, where at most one of its 2^127 weights cancels the rest.
     */
    public boolean holdTogether(List<SignedMessage> batch) {
        if (batch.size() > MAX_TOGETHER) {
            throw new IllegalArgumentException("more than " + MAX_TOGETHER + " signatures");
        }
        byte[] weights = randomness.update(new byte[batch.size() * WEIGHT_BYTES]);
        sum.begin(batch.size());
        Arrays.fill(baseScalar, 0);
        for (int first = 0; first < batch.size(); first += LANES) {
            List<SignedMessage> group = groupAt(first, batch);
            if (Integer.bitCount(shelvePoints(group, first)) < group.size()) {
                return false;
            }
        }
        for (int index = 0; index < batch.size(); index++) {
            Scalars.read(words, weights, index * WEIGHT_BYTES, 2);
            words[1] >>>= 1;
            Scalars.split(weight, words);
            readScalars(batch.get(index));
            addTerms(index);
        }
        Scalars.reduce(baseScalar, PRODUCT_TOP + 1);
        sum.addFull(MINUS_BASE, baseScalar);
        return sum.isSmall();
    }

    /** Reducing a key's scalar changes its term only by a point of small order, which the cofactor removes. */
    private void addTerms(int index) {
        sum.addHalf(placeOf(index, COMMITMENTS), weight);
        Arrays.fill(keyScalar, 0);
        Scalars.addProduct(keyScalar, weight, challenge);
        Scalars.reduce(keyScalar, PRODUCT_TOP);
        sum.addFull(placeOf(index, KEYS), keyScalar);
        Scalars.addProduct(baseScalar, weight, response);
        Scalars.carry(baseScalar, PRODUCT_TOP + 1);
    }

    /** One equation in each lane. It uses no chance, and a bad signature costs no more than a good one. */
    public boolean[] holdEach(List<SignedMessage> batch) {
        var verdicts = new boolean[batch.size()];
        for (int first = 0; first < batch.size(); first += LANES) {
            List<SignedMessage> group = groupAt(first, batch);
            boolean areKnown = group.stream().allMatch(signed -> knownKeys.containsKey(signed.key()));
            int holding = areKnown ? solveForKnownKeys(group) : solveForAnyKeys(group);
            for (int lane = 0; lane < group.size(); lane++) {
                verdicts[first + lane] = Curve.has(holding, lane);
            }
        }
        return verdicts;
    }

    private int solveForAnyKeys(List<SignedMessage> group) {
        int sound = shelvePoints(group, 0);
        ofAnyKeys.shelveKeys(placesOf(KEYS), 0);
        return sound & solve(group, ofAnyKeys, lane -> lane);
    }

    private int solveForKnownKeys(List<SignedMessage> group) {
        int odd = setCommitments(group);
        curve.takeRoots(COMMITMENTS + 1);
        int sound = wellFormed(group) & shelveDecompressed(COMMITMENTS, odd, 0);
        return sound
                & solve(
                        group,
                        ofKnownKeys,
                        lane -> Objects.requireNonNull(
                                knownKeys.get(group.get(lane).key())));
    }

    private int solve(List<SignedMessage> group, LaneSums sums, IntUnaryOperator keyOfLane) {
        for (int lane = 0; lane < group.size(); lane++) {
            readScalars(group.get(lane));
            sums.set(lane, keyOfLane.applyAsInt(lane), challenge, response);
        }
        sums.sum();
        curve.addAffine(placesOf(COMMITMENTS), 0);
        return curve.smallLanes();
    }

    private int[] placesOf(int set) {
        Arrays.setAll(places, lane -> placeOf(lane, set));
        return places;
    }

    private static <T> List<T> groupAt(int first, List<T> batch) {
        return batch.subList(first, Math.min(batch.size(), first + LANES));
    }

    /** Decompresses A and R. Returns a bit for each signature of which only the equation is still open. */
    int shelvePoints(List<SignedMessage> group, int firstIndex) {
        int oddCommitments = setCommitments(group);
        int oddKeys = 0;
        for (int lane = 0; lane < group.size(); lane++) {
            oddKeys |= setCompressed(KEYS, lane, group.get(lane).key().bytes()) << lane;
        }
        curve.takeRoots(Curve.SETS);
        return wellFormed(group)
                & shelveDecompressed(KEYS, oddKeys, firstIndex)
                & shelveDecompressed(COMMITMENTS, oddCommitments, firstIndex);
    }

    private static int wellFormed(List<SignedMessage> group) {
        int lanes = 0;
        for (int lane = 0; lane < group.size(); lane++) {
            lanes |= group.get(lane).isWellFormed() ? 1 << lane : 0;
        }
        return lanes;
    }

    /** Returns their sign bits. */
    private int setCommitments(List<SignedMessage> group) {
        int odd = 0;
        for (int lane = 0; lane < group.size(); lane++) {
            odd |= setCompressed(COMMITMENTS, lane, group.get(lane).signature().bytes()) << lane;
        }
        return odd;
    }

    private int shelveDecompressed(int set, int oddLanes, int firstIndex) {
        return curve.shelveDecompressed(set, oddLanes, placeOf(firstIndex, set), Curve.SETS * ADDEND);
    }

    /** Returns the sign bit. */
    private int setCompressed(int set, int lane, byte[] point) {
        Scalars.read(words, point, 0, ELEMENT_WORDS);
        curve.setCompressed(set, lane, words);
        return (int) (words[ELEMENT_WORDS - 1] >>> 63);
    }

    private static int placeOf(int index, int set) {
        return POINTS + (Curve.SETS * index + set) * ADDEND;
    }

    /** Leaves k in {@link #challenge}, and S in {@link #response}. */
    private void readScalars(SignedMessage signed) {
        byte[] signature = signed.signature().bytes();
        sha512.update(signature, 0, ELEMENT_BYTES);
        sha512.update(signed.key().bytes());
        Scalars.read(words, sha512.digest(signed.message()), 0, 2 * ELEMENT_WORDS);
        Scalars.split(challenge, words);
        Scalars.reduce(challenge, Scalars.WIDE_LIMBS - 1);
        Scalars.read(words, signature, ELEMENT_BYTES, ELEMENT_WORDS);
        Scalars.split(response, words);
    }
}
