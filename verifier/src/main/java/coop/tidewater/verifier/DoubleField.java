package coop.tidewater.verifier;

import java.util.stream.IntStream;

/** Six doubles of 42.5 bits, each of which includes its weight. It needs only fused multiply-adds. */
final class DoubleField extends Field {
    static final int LIMBS = 6;

    private static final int[] WEIGHTS =
            IntStream.rangeClosed(0, LIMBS).map(limb -> weightOf(limb, LIMBS)).toArray();
    private static final double[] UNITS =
            IntStream.of(WEIGHTS).mapToDouble(weight -> Math.scalb(1.0, weight)).toArray();
    private static final int SHELF = at(REGISTERS);

    private final double[] memory;

    DoubleField(int places) {
        memory = new double[lengthFor(places, LIMBS)];
    }

    private static int at(int register) {
        return PADDING + register * LIMBS * LANES;
    }

    @Override
    int limbs() {
        return LIMBS;
    }

    @Override
    long limb(int register, int lane, int limb) {
        return (long) (memory[at(register) + limb * LANES + lane] / UNITS[limb]);
    }

    @Override
    void set(int register, int lane, long[] words) {
        for (int limb = 0; limb < LIMBS; limb++) {
            memory[at(register) + limb * LANES + lane] =
                    (double) Scalars.bits(words, WEIGHTS[limb], WEIGHTS[limb + 1] - WEIGHTS[limb]) * UNITS[limb];
        }
    }

    @Override
    void multiply(int out, int a, int b) {
        DoubleKernels.multiply(memory, at(out), at(a), at(b));
    }

    @Override
    void square(int out, int a) {
        DoubleKernels.square(memory, at(out), at(a));
    }

    @Override
    void add(int out, int a, int b) {
        DoubleKernels.add(memory, at(out), at(a), at(b));
    }

    @Override
    void subtract(int out, int a, int b) {
        DoubleKernels.subtract(memory, at(out), at(a), at(b));
    }

    @Override
    void sumAndDifference(int sum, int difference, int a, int b) {
        DoubleKernels.sumAndDifference(memory, at(sum), at(difference), at(a), at(b));
    }

    @Override
    void shelve(int place, int register, int lane) {
        DoubleKernels.shelve(memory, SHELF + place * LIMBS, at(register) + lane);
    }

    @Override
    void fetch(int register, int[] places, int from, int flip) {
        if (LANES == WIDE) {
            DoubleKernels.fetchEight(memory, at(register), SHELF, places, from, flip);
            return;
        }
        for (int lane = 0; lane < LANES; lane++) {
            DoubleKernels.fetch(memory, at(register) + lane, SHELF + (places[from + lane] ^ flip) * LIMBS);
        }
    }
}
