package coop.tidewater.lab.workload;

import java.util.BitSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Uniform draws without repeats. */
public final class Shuffles {
    private Shuffles() {}

    /** The numbers below {@code size}, in a uniformly drawn order. */
    public static int[] of(int size, RandomGenerator random) {
        int[] order = IntStream.range(0, size).toArray();
        for (int last = size - 1; last > 0; last--) {
            int other = random.nextInt(last + 1);
            int moved = order[other];
            order[other] = order[last];
            order[last] = moved;
        }
        return order;
    }

    /** A few distinct numbers below {@code size}: {@code count} of them, or all that there are. */
    public static int[] distinct(int count, int size, RandomGenerator random) {
        int[] drawn = new int[Math.min(count, size)];
        var taken = new BitSet(size);
        for (int found = 0; found < drawn.length; found++) {
            do {
                drawn[found] = random.nextInt(size);
            } while (taken.get(drawn[found]));
            taken.set(drawn[found]);
        }
        return drawn;
    }

    /** A number below {@code size} other than {@code excluded}, unless there is no other. */
    public static int other(int excluded, int size, RandomGenerator random) {
        return size == 1 ? 0 : (excluded + 1 + random.nextInt(size - 1)) % size;
    }
}
