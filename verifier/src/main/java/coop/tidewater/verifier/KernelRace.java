package coop.tidewater.verifier;

import java.math.BigInteger;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Finds the quickest {@link Arithmetic} by its product alone. The JIT then compiles all the rest for the winner only. */
final class KernelRace {
    private static final int PRODUCTS = 256;
    private static final int REGISTERS = 4;

    /** A compiled product takes a tenth of this or less, and any other several times as long. */
    private static final long COMPILED_NANOS = 1000;

    /** About as many as bring a method to the JIT's attention. After those, more would only take its core. */
    private static final int LAPS_WITHOUT_PAUSE = 24;

    private static final int COMPILED_LAPS = 200;
    private static final int MAX_COLD_LAPS = 300;
    private static final Duration PAUSE = Duration.ofMillis(10);

    private final Arithmetic arithmetic;
    private final Field field;
    private long leastNanos = Long.MAX_VALUE;

    private KernelRace(Arithmetic arithmetic) {
        this.arithmetic = arithmetic;
        this.field = arithmetic.newField(0);
        for (int register = 0; register < REGISTERS; register++) {
            field.setAll(register, BigInteger.TEN);
        }
    }

    static Arithmetic among(List<Arithmetic> kinds) throws InterruptedException {
        if (kinds.size() == 1) {
            return kinds.getFirst();
        }
        List<KernelRace> runners = kinds.stream().map(KernelRace::new).toList();
        for (int lap = 0; lap < MAX_COLD_LAPS && runners.stream().anyMatch(KernelRace::isCold); lap++) {
            runners.stream().filter(KernelRace::isCold).forEach(KernelRace::runLap);
            Thread.sleep(lap < LAPS_WITHOUT_PAUSE ? Duration.ZERO : PAUSE);
        }
        for (int lap = 0; lap < COMPILED_LAPS; lap++) {
            runners.stream().filter(runner -> !runner.isCold()).forEach(KernelRace::runLap);
        }
        return runners.stream()
                .min(Comparator.comparingLong(runner -> runner.leastNanos))
                .orElseThrow()
                .arithmetic;
    }

    private boolean isCold() {
        return leastNanos > PRODUCTS * COMPILED_NANOS;
    }

    private void runLap() {
        long startNanos = System.nanoTime();
        for (int product = 0; product < PRODUCTS; product++) {
            field.multiply(product % REGISTERS, product % REGISTERS, product % REGISTERS);
        }
        leastNanos = Math.min(leastNanos, System.nanoTime() - startNanos);
    }
}
