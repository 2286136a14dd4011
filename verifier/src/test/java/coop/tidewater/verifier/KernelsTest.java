package coop.tidewater.verifier;

import static coop.tidewater.verifier.Field.LIMBS;
import static coop.tidewater.verifier.Field.MAX_LOOSENESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Proves that no double rounds, for any input: the generated kernels are run on {@link LimbBound}s, and the formulas on loosenesses. */
class KernelsTest {
    private static final double TIGHT = 1.02;

    /** What is assumed of a factor. The shelf may add a few units to a limb. */
    private static final double TIGHT_OR_FETCHED = 1.021;

    private static final int MAX_SHELVED_LOOSENESS = 2;
    private static final int OUT = 0, A = LIMBS, B = 2 * LIMBS;

    private static Class<?> kernels;

    private final double[] bounds = new double[3 * LIMBS];

    @BeforeAll
    static void compileTheKernelsForBounds(@TempDir Path folder) throws Exception {
        assertThat(VectorModule.load()).isTrue();
        String source = Files.readString(
                        Path.of("target/generated-sources/kernels/coop/tidewater/verifier/Kernels.java"))
                .replace("jdk.incubator.vector", LimbBound.class.getPackageName())
                .replace("DoubleVector", "LimbBound")
                .replace("Kernels", "KernelsOnBounds");
        Path file = Files.writeString(folder.resolve("KernelsOnBounds.java"), source);
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-cp",
                                "target/test-classes",
                                "-d",
                                folder.toString(),
                                file.toString()))
                .isZero();
        try (var loader = new URLClassLoader(new URL[] {folder.toUri().toURL()}, LimbBound.class.getClassLoader())) {
            kernels = loader.loadClass("coop.tidewater.verifier.KernelsOnBounds");
        }
    }

    @Test
    void everyProductWithinTheLimitIsExactAndTight() throws Exception {
        for (int looseness = 1; looseness <= MAX_LOOSENESS; looseness++) {
            assume(looseness, MAX_LOOSENESS / looseness);
            run("multiply", OUT, A, B);
            assertWithin(TIGHT);
        }
        assume((int) Math.sqrt(MAX_LOOSENESS), 0);
        run("square", OUT, A);
        assertWithin(TIGHT);
    }

    @Test
    void oneALittleBeyondItCouldRound() {
        assume(4, 4);

        assertThatThrownBy(() -> run("multiply", OUT, A, B)).rootCause().hasMessageContaining("a multiple of 2^");
        assertThatThrownBy(() -> run("square", OUT, A)).rootCause().hasMessageContaining("a multiple of 2^");
    }

    @Test
    void twoLimbsFitInADoubleAndComeBackHardlyLarger() throws Exception {
        for (int limb = 0; limb < LIMBS; limb += 2) {
            bounds[limb] = MAX_SHELVED_LOOSENESS * TIGHT * (halfRangeOf(limb) + halfRangeOf(limb + 1));
        }
        run("unpair", OUT);

        assertWithin(MAX_SHELVED_LOOSENESS * TIGHT + (TIGHT_OR_FETCHED - TIGHT));
    }

    /** No step of a formula depends on the data, so to run each is to try all. */
    @Test
    void theFormulasStayWithinTheLimit() {
        var field = new WatchedField();
        var equations = new Equations(field, Signed.keysOf(Signed.good(1)));

        assertThat(equations.holdTogether(Signed.good(9))).isTrue();
        assertThat(equations.holdEach(Signed.good(1))).containsOnly(true);
        assertThat(equations.holdEach(Signed.good(2))).containsOnly(true);

        assertThat(field.loosestProduct).isEqualTo(MAX_LOOSENESS);
        assertThat(field.loosestShelved).isEqualTo(MAX_SHELVED_LOOSENESS);
    }

    private static double halfRangeOf(int limb) {
        return Math.scalb(0.5, Field.weightOf(limb + 1));
    }

    private void assume(int loosenessOfA, int loosenessOfB) {
        for (int limb = 0; limb < LIMBS; limb++) {
            bounds[A + limb] = loosenessOfA * TIGHT_OR_FETCHED * halfRangeOf(limb);
            bounds[B + limb] = loosenessOfB * TIGHT_OR_FETCHED * halfRangeOf(limb);
        }
    }

    private void assertWithin(double halfRanges) {
        for (int limb = 0; limb < LIMBS; limb++) {
            assertThat(bounds[OUT + limb] / halfRangeOf(limb)).isBetween(1.0, halfRanges);
        }
    }

    private void run(String kernel, Object... registers) throws ReflectiveOperationException {
        var method = Arrays.stream(kernels.getDeclaredMethods())
                .filter(found -> found.getName().equals(kernel))
                .findAny()
                .orElseThrow();
        method.setAccessible(true);
        method.invoke(
                null,
                Stream.concat(Stream.of((Object) bounds), Arrays.stream(registers))
                        .toArray());
    }

    private static final class WatchedField extends Field {
        private final int[] registers = new int[REGISTERS];
        private final int[] shelf = new int[Equations.placesFor(1)];
        int loosestProduct;
        int loosestShelved;

        WatchedField() {
            super(Equations.placesFor(1));
        }

        private void noteProduct(int out, int a, int b) {
            loosestProduct = Math.max(loosestProduct, registers[a] * registers[b]);
            registers[out] = 1;
        }

        @Override
        void multiply(int out, int a, int b) {
            noteProduct(out, a, b);
            super.multiply(out, a, b);
        }

        @Override
        void square(int out, int a) {
            noteProduct(out, a, a);
            super.square(out, a);
        }

        @Override
        void add(int out, int a, int b) {
            registers[out] = registers[a] + registers[b];
            super.add(out, a, b);
        }

        @Override
        void subtract(int out, int a, int b) {
            registers[out] = registers[a] + registers[b];
            super.subtract(out, a, b);
        }

        @Override
        void sumAndDifference(int sum, int difference, int a, int b) {
            registers[sum] = registers[a] + registers[b];
            registers[difference] = registers[sum];
            super.sumAndDifference(sum, difference, a, b);
        }

        @Override
        void set(int register, int lane, long[] words) {
            registers[register] = 2;
            super.set(register, lane, words);
        }

        @Override
        boolean isZero(int register, int lane) {
            assertThat(registers[register]).isOne();
            return super.isZero(register, lane);
        }

        @Override
        boolean isOdd(int register, int lane) {
            assertThat(registers[register]).isOne();
            return super.isOdd(register, lane);
        }

        @Override
        void shelve(int place, int register, int lane) {
            shelf[place] = Math.max(shelf[place], registers[register]);
            loosestShelved = Math.max(loosestShelved, registers[register]);
            super.shelve(place, register, lane);
        }

        @Override
        void fetch(int register, int[] places, int from, int flip) {
            registers[register] = IntStream.range(from, from + LANES)
                    .map(lane -> shelf[places[lane] ^ flip])
                    .max()
                    .orElseThrow();
            super.fetch(register, places, from, flip);
        }
    }
}
