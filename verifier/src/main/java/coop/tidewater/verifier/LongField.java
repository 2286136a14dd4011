package coop.tidewater.verifier;

/** Five longs of 51 bits. The quicker kind where vectors multiply longs as fast as doubles, as with AVX-512 on AMD. */
final class LongField extends Field {
    static final int LIMBS = 5;

    private static final int BITS = weightOf(1, LIMBS);
    private static final int SHELF = at(REGISTERS);

    private final long[] memory;

    LongField(int places) {
        memory = new long[lengthFor(places, LIMBS)];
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
        return memory[at(register) + limb * LANES + lane];
    }

    @Override
    void set(int register, int lane, long[] words) {
        for (int limb = 0; limb < LIMBS; limb++) {
            memory[at(register) + limb * LANES + lane] = Scalars.bits(words, BITS * limb, BITS);
        }
    }

    @Override
    void multiply(int out, int a, int b) {
        LongKernels.multiply(memory, at(out), at(a), at(b));
    }

    @Override
    void square(int out, int a) {
        LongKernels.square(memory, at(out), at(a));
    }

    @Override
    void add(int out, int a, int b) {
        LongKernels.add(memory, at(out), at(a), at(b));
    }

    @Override
    void subtract(int out, int a, int b) {
        LongKernels.subtract(memory, at(out), at(a), at(b));
    }

    @Override
    void sumAndDifference(int sum, int difference, int a, int b) {
        LongKernels.sumAndDifference(memory, at(sum), at(difference), at(a), at(b));
    }

    @Override
    void shelve(int place, int register, int lane) {
        LongKernels.shelve(memory, SHELF + place * LIMBS, at(register) + lane);
    }

    @Override
    void fetch(int register, int[] places, int from, int flip) {
        if (LANES == WIDE) {
            LongKernels.fetchEight(memory, at(register), SHELF, places, from, flip);
            return;
        }
        for (int lane = 0; lane < LANES; lane++) {
            LongKernels.fetch(memory, at(register) + lane, SHELF + (places[from + lane] ^ flip) * LIMBS);
        }
    }
}
