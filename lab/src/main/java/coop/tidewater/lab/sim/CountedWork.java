package coop.tidewater.lab.sim;

import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import java.util.List;
import java.util.function.DoubleSupplier;

/** What falling behind costs the replica's thread, by the replica's own counts. Each call gives the microseconds since the last. */
final class CountedWork implements DoubleSupplier {
    /** @param power of the number of nodes, with which the count grows */
    private record Price(Mark mark, double micros, int power) {}

    private static final List<Price> PRICES = List.of(
            new Price(Mark.EVENTS_BUFFERED, 6, 1),
            new Price(Mark.PARENTS_LOOKED_UP, 0.02, 2),
            new Price(Mark.PARENTS_AWAITED, 1, 1),
            new Price(Mark.WAITS_REVIEWED, 0.4, 1),
            new Price(Mark.EVENTS_PULLED, 20, 1),
            new Price(Mark.EVENTS_PULLED_WHOLE, 20, 1),
            new Price(Mark.EVENTS_SERVED, 10, 1));

    private final Counters counters;
    private final double[] microsEach;
    private double chargedMicros;

    CountedWork(Counters counters, double scale) {
        this.counters = counters;
        this.microsEach = PRICES.stream()
                .mapToDouble(price -> price.micros * StrictMath.pow(scale, price.power))
                .toArray();
    }

    @Override
    public double getAsDouble() {
        double earlierMicros = chargedMicros;
        chargedMicros = 0;
        for (int i = 0; i < microsEach.length; i++) {
            chargedMicros += microsEach[i] * (double) counters.count(PRICES.get(i).mark);
        }
        return chargedMicros - earlierMicros;
    }
}
