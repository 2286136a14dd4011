package coop.tidewater.verifier;

import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the quickest {@link Arithmetic} by its product alone. The JIT then compiles all the rest for the winner only. One method calls
 * both kernels directly, so that what the JIT has yet to do around them slows both alike.
 */
final class KernelRace {
    private static final int PRODUCTS = 256;
    private static final int REGISTERS = 4;
    private static final int REGISTER_WORDS = DoubleField.LIMBS * Field.LANES;

    /** A compiled product takes a tenth of this or less, and any other several times as long. */
    private static final long COMPILED_NANOS = 1000;

    /** About as many as bring a method to the JIT's attention. After those, more would only take its core. */
    private static final int LAPS_WITHOUT_PAUSE = 24;

    /** With pauses, since for its first milliseconds a compiled kernel is sometimes reached three times as slowly. */
    private static final int COMPILED_LAPS = 600, LAPS_BETWEEN_PAUSES = 150;

    /** Half a minute, since a starting node's JIT is busy. */
    private static final int MAX_COLD_LAPS = 1000;

    /** The JIT forgets a method that has not been called for 50 ms. */
    private static final Duration PAUSE = Duration.ofMillis(30);

    // Zeros take as long as any numbers.
    private final long[] longs = new long[Field.ALIGNED_WORDS];
    private final double[] doubles = new double[Field.ALIGNED_WORDS];

    private final Map<Arithmetic, Long> leastNanos = new EnumMap<>(Arithmetic.class);

    private KernelRace() {}

    static Arithmetic among(List<Arithmetic> kinds) throws InterruptedException {
        return kinds.size() == 1 ? kinds.getFirst() : new KernelRace().run(kinds);
    }

    private Arithmetic run(List<Arithmetic> kinds) throws InterruptedException {
        for (int lap = 0; lap < MAX_COLD_LAPS && kinds.stream().anyMatch(this::isCold); lap++) {
            Thread.sleep(lap < LAPS_WITHOUT_PAUSE ? Duration.ZERO : PAUSE);
            kinds.stream().filter(this::isCold).forEach(this::runLap);
        }
        for (int lap = 0; lap < COMPILED_LAPS; lap++) {
            if (lap > 0 && lap % LAPS_BETWEEN_PAUSES == 0) {
                Thread.sleep(PAUSE);
            }
            kinds.stream().filter(kind -> !isCold(kind)).forEach(this::runLap);
        }
        return kinds.stream().min(Comparator.comparingLong(this::leastNanosOf)).orElseThrow();
    }

    private long leastNanosOf(Arithmetic kind) {
        return leastNanos.getOrDefault(kind, Long.MAX_VALUE);
    }

    private boolean isCold(Arithmetic kind) {
        return leastNanosOf(kind) > PRODUCTS * COMPILED_NANOS;
    }

    private void runLap(Arithmetic kind) {
        long startNanos = System.nanoTime();
        for (int product = 0; product < PRODUCTS; product++) {
            int at = Field.PADDING + product % REGISTERS * REGISTER_WORDS;
            switch (kind) {
                case LONGS -> LongKernels.multiply(longs, at, at, at);
                case DOUBLES -> DoubleKernels.multiply(doubles, at, at, at);
            }
        }
        leastNanos.merge(kind, System.nanoTime() - startNanos, Math::min);
    }
}
