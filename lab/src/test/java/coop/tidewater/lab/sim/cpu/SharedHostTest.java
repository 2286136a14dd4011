package coop.tidewater.lab.sim.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Scheduler;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SharedHostTest {
    private static final long SECOND = 1_000_000;
    private static final int MANY_THREADS = 16;

    @AutoClose
    private final Scheduler scheduler = new Scheduler(1_000, 1);

    private final List<Actor> actors = scheduler.newGroup(3);

    private SharedHost host(double stolenShare) {
        var contention = new Contention(stolenShare, Contention.Stalls.SLICES, 0, 0);
        return new SharedHost(actors.getFirst(), 1, contention, 0, new SplittableRandom(1));
    }

    private Processor node(int index, SharedHost host) {
        var processor = new Processor(actors.get(1 + index), 1, Processor.Pauses.NONE);
        processor.runOn(host);
        return processor;
    }

    private static void keepBusy(Processor processor, Niceness niceness) {
        for (int thread = 0; thread < MANY_THREADS; thread++) {
            processor.spend(1_000 * SECOND, niceness, () -> {});
        }
    }

    /** The share of a core that a thread gets for ten seconds of work. */
    private double speed(Processor processor, Niceness niceness) {
        long startMicros = scheduler.nowMicros();
        long[] endMicros = {0};
        processor.spend(10 * SECOND, niceness, () -> endMicros[0] = processor.nowMicros());
        scheduler.runUntil(startMicros + 200 * SECOND);
        return 10.0 * SECOND / (endMicros[0] - startMicros);
    }

    @Test
    void whatTheHostKeepsSlowsEvenTheOnlyThread() {
        assertThat(speed(node(0, host(0.6)), Niceness.GRAPH)).isBetween(0.36, 0.44);
    }

    @Test
    void aBusyNeighbourSlowsEvenTheMostUrgentThreadUntilItDies() {
        SharedHost host = host(0);
        Processor node = node(0, host);
        Processor neighbour = node(1, host);
        keepBusy(neighbour, Niceness.NORMAL);
        assertThat(speed(node, Niceness.GRAPH)).isBetween(0.5, 0.8);

        neighbour.kill();

        assertThat(speed(node, Niceness.GRAPH)).isGreaterThan(0.95);
    }

    @Test
    void nicenessCountsWithinAProcess() {
        Processor node = node(0, host(0));
        keepBusy(node, Niceness.LEDGER);

        assertThat(speed(node, Niceness.GRAPH)).isGreaterThan(5 * speed(node, Niceness.NORMAL));
    }

    @Test
    void aFrozenNeighbourTakesNothing() {
        SharedHost host = host(0);
        keepBusy(node(1, host), Niceness.NORMAL);
        actors.getLast().setFrozen(true);

        assertThat(speed(node(0, host), Niceness.NORMAL)).isGreaterThan(0.95);
    }
}
