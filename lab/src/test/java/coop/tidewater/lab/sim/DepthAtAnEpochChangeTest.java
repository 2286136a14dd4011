package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.host.Counters.Mark;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The depth follows the roster's size, so a node that starts near an epoch change must find the right one for each epoch. */
class DepthAtAnEpochChangeTest {
    private static final List<Integer> EVERYONE = List.of(0, 1, 2, 3, 4, 5);
    private static final int LEAVER = 5;
    private static final int LATECOMER = 4;
    private static final int SECONDS = 14;
    private static final List<Integer> MILLIS_FROM_THE_CHANGE = List.of(-200, -40, 0, 5, 40, 400);

    /** The nodes' epochs as the power went, for each outage. */
    private final Set<Set<Long>> epochsAtOutages = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"2, 24", "24, 2"})
    void everyNodeLosesPowerAroundAnEpochChangeAtWhichTheDepthChanges(int depthBefore, int depthAfter) {
        long changeMillis = changeMillisOf(script(depthBefore, depthAfter));
        for (int millis : MILLIS_FROM_THE_CHANGE) {
            double outage = (changeMillis + millis) / 1000.0;
            Result result = script(depthBefore, depthAfter)
                    .during(outage, outage + 0.01, new Census())
                    .during(outage, outage + 0.2, new SimFault.Crash(EVERYONE, true))
                    .run(SECONDS);

            assertThat(result.violations()).isEmpty();
            assertThat(result.counts().of(Mark.EVENTS_STALE)).isPositive();
        }
        assertThat(epochsAtOutages).contains(Set.of(0L), Set.of(0L, 1L), Set.of(1L));
    }

    private static Script script(int depthBefore, int depthAfter) {
        return new Script(EVERYONE.size())
                .withDepthBySeats(seats -> seats == EVERYONE.size() ? depthBefore : depthAfter)
                .during(2.5, 4, late())
                .moving(3, Membership.Kind.REMOVE, LEAVER)
                .during(11, 12.5, late())
                .moving(13, Membership.Kind.ADMIT, LEAVER);
    }

    /** When the next epoch's first event is made. A run repeats exactly, up to its outage. */
    private static long changeMillisOf(Script script) {
        var times = new LongSummaryStatistics();
        var watcher = new Middleman() {
            @Override
            public void logged(Event event) {
                if (event.epoch() == 1) {
                    times.accept(event.timeMillis() - InitialState.FOUNDED_MILLIS);
                }
            }
        };
        script.during(4, 10, new SimFault.Lie(List.of(0), "watching", _ -> watcher))
                .run(SECONDS);
        return times.getMin();
    }

    /** Its events are stale at the lesser depth and ordered at the greater, so a node with the wrong one would differ. */
    private static SimFault late() {
        return new SimFault.Partition(List.of(LATECOMER), List.of(0, 1, 2, 3, LEAVER), true);
    }

    private final class Census implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            var epochs = new HashSet<Long>();
            world.machines().forEach(machine -> machine.progress().ifPresent(now -> epochs.add(now.epoch())));
            epochsAtOutages.add(epochs);
        }

        @Override
        public void end(World world) {}
    }
}
