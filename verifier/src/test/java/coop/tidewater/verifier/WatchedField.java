package coop.tidewater.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;

/** Follows the looseness of every register and place. */
final class WatchedField extends Field {
    private final Field real = new DoubleField(Equations.placesFor(1));
    private final int[] registers = new int[REGISTERS];
    private final int[] shelf = new int[Equations.placesFor(1)];
    int loosestProduct;

    @Override
    int limbs() {
        return real.limbs();
    }

    @Override
    long limb(int register, int lane, int limb) {
        return real.limb(register, lane, limb);
    }

    private void noteProduct(int out, int a, int b) {
        loosestProduct = Math.max(loosestProduct, registers[a] * registers[b]);
        registers[out] = 1;
    }

    @Override
    void multiply(int out, int a, int b) {
        noteProduct(out, a, b);
        real.multiply(out, a, b);
    }

    @Override
    void square(int out, int a) {
        noteProduct(out, a, a);
        real.square(out, a);
    }

    @Override
    void add(int out, int a, int b) {
        registers[out] = registers[a] + registers[b];
        real.add(out, a, b);
    }

    @Override
    void subtract(int out, int a, int b) {
        registers[out] = registers[a] + registers[b];
        real.subtract(out, a, b);
    }

    @Override
    void sumAndDifference(int sum, int difference, int a, int b) {
        registers[sum] = registers[a] + registers[b];
        registers[difference] = registers[sum];
        real.sumAndDifference(sum, difference, a, b);
    }

    @Override
    void set(int register, int lane, long[] words) {
        registers[register] = 2;
        real.set(register, lane, words);
    }

    @Override
    boolean isZero(int register, int lane) {
        assertThat(registers[register]).isOne();
        return real.isZero(register, lane);
    }

    @Override
    boolean isOdd(int register, int lane) {
        assertThat(registers[register]).isOne();
        return real.isOdd(register, lane);
    }

    @Override
    void shelve(int place, int register, int lane) {
        shelf[place] = Math.max(shelf[place], registers[register]);
        real.shelve(place, register, lane);
    }

    @Override
    void fetch(int register, int[] places, int from, int flip) {
        registers[register] = IntStream.range(from, from + LANES)
                .map(lane -> shelf[places[lane] ^ flip])
                .max()
                .orElseThrow();
        real.fetch(register, places, from, flip);
    }
}
