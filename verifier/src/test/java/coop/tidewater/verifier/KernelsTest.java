package coop.tidewater.verifier;

import static coop.tidewater.verifier.Field.MAX_LOOSENESS;
import static coop.tidewater.verifier.Polynomial.power;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Proves the arithmetic right for every input. The generated kernels are run on polynomials, in which each limb and each rounding is an
 * unknown, and the curve's formulas on loosenesses.
 */
class KernelsTest {
    private static final BigDecimal TIGHT = new BigDecimal("1.001");

    /** Times this, every coefficient is an integer. It is a power of two, and so has an inverse in the field. */
    private static final BigDecimal DENOMINATOR = power(600);

    private static final int OUT = 0, A = 1, B = 2, DIFFERENCE = 3;
    private static final Map<Arithmetic, Class<?>> KERNELS = new EnumMap<>(Arithmetic.class);

    @BeforeAll
    static void compileTheKernelsForPolynomials(@TempDir Path folder) throws Exception {
        assertThat(VectorModule.load()).isTrue();
        KERNELS.put(Arithmetic.LONGS, compile("LongKernels", folder));
        KERNELS.put(Arithmetic.DOUBLES, compile("DoubleKernels", folder));
    }

    private static Class<?> compile(String name, Path folder) throws Exception {
        String source = Files.readString(
                        Path.of("target/generated-sources/kernels/coop/tidewater/verifier", name + ".java"))
                .replace("import jdk.incubator.vector.*;", "")
                .replaceAll("(?s)static void fetchEight.*", "}") // It only moves limbs.
                .replaceAll("VectorSpecies<\\w+>", "String")
                .replaceAll("(Long|Double)Vector", "Any$1")
                .replace("VectorOperators", "AnyLong.Operator")
                .replaceAll("(long|double)\\[] m", "Object[] m")
                .replace(name, "Any" + name);
        Path file = Files.writeString(folder.resolve("Any" + name + ".java"), source);
        String[] options = {"-proc:none", "-cp", "target/test-classes", "-d", folder.toString(), file.toString()};
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, options))
                .isZero();
        try (var loader = new URLClassLoader(new URL[] {folder.toUri().toURL()}, AnyLong.class.getClassLoader())) {
            return loader.loadClass("coop.tidewater.verifier.Any" + name);
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyProductWithinTheLimitIsRightAndTight(Arithmetic arithmetic) throws Exception {
        for (int looseness = 1; looseness <= MAX_LOOSENESS; looseness++) {
            new Registers(arithmetic, looseness, MAX_LOOSENESS / looseness).proveProduct();
        }
        new Registers(arithmetic, (int) Math.sqrt(MAX_LOOSENESS), 0).proveSquare();
    }

    @ParameterizedTest
    @EnumSource
    void oneBeyondItCouldBeWrong(Arithmetic arithmetic) {
        assertThatThrownBy(new Registers(arithmetic, 5, 5)::proveProduct)
                .satisfiesAnyOf(KernelsTest::isRefutation, thrown -> isRefutation(thrown.getCause()));
        assertThatThrownBy(new Registers(arithmetic, 5, 0)::proveSquare)
                .satisfiesAnyOf(KernelsTest::isRefutation, thrown -> isRefutation(thrown.getCause()));
    }

    private static void isRefutation(Throwable thrown) {
        assertThat(thrown).isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @EnumSource
    void sumsAndDifferencesAreExact(Arithmetic arithmetic) throws Exception {
        var registers = new Registers(arithmetic, MAX_LOOSENESS, MAX_LOOSENESS);
        Polynomial sum = registers.valueOf(A).plus(registers.valueOf(B));
        Polynomial difference = registers.valueOf(A).minus(registers.valueOf(B));

        registers.run("add", OUT, A, B);
        registers.assertHolds(OUT, sum, 2 * MAX_LOOSENESS);
        registers.run("subtract", OUT, A, B);
        registers.assertHolds(OUT, difference, 2 * MAX_LOOSENESS);
        registers.run("sumAndDifference", OUT, DIFFERENCE, A, B);
        registers.assertHolds(OUT, sum, 2 * MAX_LOOSENESS);
        registers.assertHolds(DIFFERENCE, difference, 2 * MAX_LOOSENESS);
    }

    /** No step of a formula depends on the data, so to run each is to try all. */
    @Test
    void theFormulasStayWithinTheLimit() {
        var field = new WatchedField();
        var equations = new Equations(field, Signed.keysOf(Signed.good(1)));

        assertThat(equations.holdTogether(Signed.good(9))).isTrue();
        assertThat(equations.holdByLane(Signed.good(19))).containsOnly(true);
        assertThat(equations.holdEach(Signed.good(1))).containsOnly(true);
        assertThat(equations.holdEach(Signed.good(2))).containsOnly(true);

        assertThat(field.loosestProduct).isEqualTo(MAX_LOOSENESS);
    }

    /** A and B hold any elements of the given loosenesses. */
    private static final class Registers {
        private final Arithmetic arithmetic;
        private final int limbs;
        private final Object[] memory;

        Registers(Arithmetic arithmetic, int loosenessOfA, int loosenessOfB) {
            this.arithmetic = arithmetic;
            this.limbs = arithmetic == Arithmetic.LONGS ? LongField.LIMBS : DoubleField.LIMBS;
            this.memory = new Object[(DIFFERENCE + 1) * limbs];
            for (int limb = 0; limb < limbs; limb++) {
                memory[A * limbs + limb] = anyLimb(limb, loosenessOfA);
                memory[B * limbs + limb] = anyLimb(limb, loosenessOfB);
            }
        }

        private BigDecimal boundOf(int limb, int looseness) {
            return power(Field.weightOf(limb + 1, limbs) - 1).multiply(TIGHT).multiply(BigDecimal.valueOf(looseness));
        }

        private Object anyLimb(int limb, int looseness) {
            Polynomial weighted = Polynomial.unknown(boundOf(limb, looseness));
            return arithmetic == Arithmetic.LONGS
                    ? new AnyLong(weighted.times(power(-Field.weightOf(limb, limbs))))
                    : new AnyDouble(weighted, Field.weightOf(limb, limbs));
        }

        private Polynomial weighted(int register, int limb) {
            if (memory[register * limbs + limb] instanceof AnyDouble any) {
                assertThat(any.unit()).isGreaterThanOrEqualTo(Field.weightOf(limb, limbs));
                return any.value();
            }
            return ((AnyLong) memory[register * limbs + limb]).value().times(power(Field.weightOf(limb, limbs)));
        }

        Polynomial valueOf(int register) {
            Polynomial sum = Polynomial.of(BigDecimal.ZERO);
            for (int limb = 0; limb < limbs; limb++) {
                sum = sum.plus(weighted(register, limb));
            }
            return sum;
        }

        void proveProduct() throws ReflectiveOperationException {
            run("multiply", OUT, A, B);
            assertHolds(OUT, valueOf(A).times(valueOf(B)), 1);
        }

        void proveSquare() throws ReflectiveOperationException {
            run("square", OUT, A);
            assertHolds(OUT, valueOf(A).times(valueOf(A)), 1);
        }

        /** If the prime divides every coefficient of the error, it divides the error whatever the unknowns are. */
        void assertHolds(int register, Polynomial expected, int looseness) {
            for (int limb = 0; limb < limbs; limb++) {
                assertThat(weighted(register, limb).most()).isLessThanOrEqualTo(boundOf(limb, looseness));
            }
            assertThat(valueOf(register)
                            .minus(expected)
                            .times(DENOMINATOR)
                            .terms()
                            .values())
                    .allMatch(coefficient ->
                            coefficient.toBigIntegerExact().mod(Field.PRIME).equals(BigInteger.ZERO));
        }

        void run(String kernel, int... registers) throws ReflectiveOperationException {
            var method = Arrays.stream(KERNELS.get(arithmetic).getDeclaredMethods())
                    .filter(found -> found.getName().equals(kernel))
                    .findAny()
                    .orElseThrow();
            method.setAccessible(true);
            Stream<Object> offsets = Arrays.stream(registers).mapToObj(register -> register * limbs);
            method.invoke(
                    null, Stream.concat(Stream.of((Object) memory), offsets).toArray());
        }
    }
}
