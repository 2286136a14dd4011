package coop.tidewater.verifier;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SignedMessage;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Against BigInteger, on numbers that no hash would give. lab's VerdictComparisonTest has whole signatures. */
@ParameterizedClass
@EnumSource(Arithmetic.class)
class ArithmeticTest {
    @Parameter
    Arithmetic arithmetic;

    private final Random random = new Random(1);

    @BeforeAll
    static void loadVectors() {
        assertThat(VectorModule.load()).isTrue();
    }

    @Test
    void theLoosestProductsAreRight() {
        Field field = arithmetic.newField(0);
        int one = 9;
        field.setAll(one, ONE);
        for (int trial = 0; trial < 10_000; trial++) {
            BigInteger a = trial % 2 == 0 ? ragged(255) : withLargestLimbs(field.limbs());
            BigInteger b = trial % 2 == 0 ? ragged(255) : withLargestLimbs(field.limbs());
            field.setAll(0, a);
            field.setAll(1, b);
            field.multiply(0, 0, one);
            field.multiply(1, 1, one);
            field.add(2, 0, 0);
            field.square(3, 2);
            field.add(0, 2, 0);
            field.add(1, 1, 1);
            field.add(1, 1, 1);
            field.multiply(2, 0, 1);

            assertHolds(field, 2, a.multiply(b).multiply(BigInteger.valueOf(12)));
            assertHolds(field, 3, a.pow(2).shiftLeft(2));
        }
    }

    private void assertHolds(Field field, int register, BigInteger unreduced) {
        BigInteger value = unreduced.mod(Field.PRIME);
        int lane = random.nextInt(Field.LANES);
        BigInteger sum = IntStream.range(0, field.limbs())
                .mapToObj(limb -> BigInteger.valueOf(field.limb(register, lane, limb))
                        .shiftLeft(Field.weightOf(limb, field.limbs())))
                .reduce(ZERO, BigInteger::add);
        assertThat(sum.mod(Field.PRIME)).isEqualTo(value);
        assertThat(field.isOdd(register, lane)).isEqualTo(value.testBit(0));
        assertThat(field.isZero(register, lane)).isEqualTo(value.signum() == 0);
    }

    @Test
    void aReducedScalarIsCongruentAndShort() {
        for (int trial = 0; trial < 30_000; trial++) {
            int top = 13 + random.nextInt(Scalars.WIDE_LIMBS - 13);
            int bits = Scalars.BITS * (top + 1);
            BigInteger value =
                    trial % 3 == 0 ? ragged(bits - 254).multiply(Scalars.ORDER).add(ragged(2)) : ragged(bits);
            var limbs = new long[Scalars.WIDE_LIMBS];
            Arrays.setAll(limbs, limb -> value.shiftRight(Scalars.BITS * limb).longValue() & ((1 << Scalars.BITS) - 1));

            Scalars.reduce(limbs, top);

            BigInteger reduced = IntStream.range(0, limbs.length)
                    .mapToObj(limb -> BigInteger.valueOf(limbs[limb]).shiftLeft(Scalars.BITS * limb))
                    .reduce(ZERO, BigInteger::add);
            assertThat(reduced).isBetween(ZERO, ONE.shiftLeft(254));
            assertThat(reduced.mod(Scalars.ORDER)).isEqualTo(value.mod(Scalars.ORDER));
        }
    }

    /** A point off the curve nearly always fails the equation too, so verdicts alone would not show this test missing. */
    @Test
    void onlyPointsOnTheCurveAreTaken() {
        var equations = new Equations(arithmetic);
        SignedMessage good = Signed.good(1).getFirst();
        for (int trial = 0; trial < 400; trial++) {
            BigInteger y = ragged(255);
            // x^2 = (y^2 - 1) / (d y^2 + 1) is a square just if this is, with d = -121665 / 121666.
            BigInteger scale = BigInteger.valueOf(121_666);
            BigInteger product = y.pow(2)
                    .subtract(ONE)
                    .multiply(scale.subtract(y.pow(2).multiply(scale.subtract(ONE))))
                    .multiply(scale);
            boolean isOnCurve =
                    product.modPow(Field.PRIME.shiftRight(1), Field.PRIME).compareTo(ONE) <= 0;
            var point = new byte[trial % 2 == 0 ? PublicKey.BYTES : Signature.BYTES];
            IntStream.range(0, point.length)
                    .forEach(at -> point[at] = y.shiftRight(Byte.SIZE * at).byteValue());
            var signed = trial % 2 == 0
                    ? new SignedMessage(PublicKey.of(point), good.message(), good.signature())
                    : new SignedMessage(good.key(), good.message(), Signature.of(point));

            assertThat(equations.shelveRow(List.of(signed), 0) == 0).isEqualTo(isOnCurve && signed.isWellFormed());
        }
    }

    @Test
    void otherProjectsVectorsGetTheLibrarysVerdicts() {
        Path folder = Path.of("..")
                .resolve(System.getProperty("vectors", "../shared/vectors"))
                .resolve("ed25519");
        assumeTrue(Files.exists(folder), "SKIPPED: see 'Test vectors' in README.md");
        var cases = new ArrayList<SignedMessage>();
        for (JsonNode each : JsonMapper.shared().readTree(folder.resolve("speccheck.json"))) {
            cases.add(new SignedMessage(
                    PublicKey.of(hex(each, "/pub_key")), hex(each, "/message"), Signature.of(hex(each, "/signature"))));
        }
        for (JsonNode group :
                JsonMapper.shared().readTree(folder.resolve("wycheproof.json")).get("testGroups")) {
            for (JsonNode each : group.get("tests")) {
                if (hex(each, "/sig").length == Signature.BYTES) {
                    cases.add(new SignedMessage(
                            PublicKey.of(hex(group, "/publicKey/pk")),
                            hex(each, "/msg"),
                            Signature.of(hex(each, "/sig"))));
                }
            }
        }
        var equations = new Equations(arithmetic);

        assertThat(equations.holdEach(cases)).contains(true, false).isEqualTo(Ed25519Verifier.ONE_BY_ONE.verify(cases));
        assertThat(cases)
                .allMatch(signed -> new Equations(arithmetic, List.of(signed.key())).holdEach(List.of(signed))[0]
                        == signed.holds());
        assertThat(cases)
                .allMatch(signed -> equations.holdByLane(Collections.nCopies(17, signed))[0] == signed.holds());
        assertThat(cases).allMatch(signed -> equations.holdTogether(List.of(signed)) == signed.holds());
    }

    private static byte[] hex(JsonNode node, String path) {
        return HexFormat.of().parseHex(node.at(path).asString());
    }

    /** With long runs of ones and zeros. */
    private BigInteger ragged(int bits) {
        var digits = new StringBuilder();
        boolean isSet = random.nextBoolean();
        for (int run = 2 << random.nextInt(9); digits.length() < bits; isSet ^= random.nextInt(run) == 0) {
            digits.append(isSet ? '1' : '0');
        }
        return new BigInteger(digits.toString(), 2);
    }

    private BigInteger withLargestLimbs(int limbs) {
        BigInteger value = ZERO;
        int signs = random.nextBoolean() ? random.nextInt() : -random.nextInt(2);
        for (int limb = 0; limb < limbs; limb++) {
            BigInteger magnitude = ONE.shiftLeft(Field.weightOf(limb + 1, limbs) - 1)
                    .subtract(BigInteger.valueOf(1L + random.nextInt(64)).shiftLeft(Field.weightOf(limb, limbs)));
            value = Curve.has(signs, limb) ? value.subtract(magnitude) : value.add(magnitude);
        }
        return value.mod(Field.PRIME);
    }
}
