package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.Tuning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No action gets a block that is dated long before the event that carried it. */
class BackdatingTest {
    private static final int NODES = 4;

    private final Map<Item, Long> firstCarriedMillis = new HashMap<>();
    private final int[] carriedItems = new int[NODES];
    private final long[] slowMillis = new long[NODES];
    private long worstMillis;

    /** The survivors have made their events of the open round before the stall. The node that ends it has members waiting. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void afterAnOutage(long seed) {
        Result result = watched(new Script(NODES, seed), 35)
                .during(5, 25, new SimFault.Crash(List.of(2), false))
                .during(5, 30, new SimFault.Crash(List.of(3), false))
                .run(35);

        assertThat(result.violations()).isEmpty();
        assertThat(worstMillis).isLessThan(2L * Tuning.STUCK_MILLIS);
    }

    /** By its clock, the round that stalled is new. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void evenIfAllRestartAndOneHasASlowClock(long seed) {
        slowMillis[2] = 60_000;
        Result result = watched(new Script(NODES, seed), 35)
                .during(5, 25, new SimFault.Crash(List.of(2), false))
                .during(5, 30, new SimFault.Crash(List.of(3), false))
                .during(7, 26, new SimFault.Crash(List.of(0, 1), false))
                .during(0, 35, new SimFault.WrongClock(List.of(2), -slowMillis[2]))
                .run(35);

        assertThat(result.violations()).isEmpty();
        assertThat(worstMillis).isLessThan(2L * Tuning.STUCK_MILLIS);
    }

    @Test
    void aNodeWhoseClockIsFastStillCarries() {
        Result result = watched(new Script(NODES), 8)
                .during(0, 8, new SimFault.WrongClock(List.of(2), 3_600_000))
                .run(8);

        assertThat(result.violations()).isEmpty();
        assertThat(carriedItems[2]).isGreaterThan(IntStream.of(carriedItems).sum() / (2 * NODES));
    }

    private Script watched(Script script, int seconds) {
        return script.during(0, seconds, new Wiretap(0, _ -> new Middleman() {
                    @Override
                    public void logged(Event event) {
                        carriedItems[event.creator()] += event.payload().count();
                        event.payload()
                                .items()
                                .forEach(item -> firstCarriedMillis.putIfAbsent(
                                        item, event.timeMillis() + slowMillis[event.creator()]));
                    }
                }))
                .during(seconds, seconds, new Moment(this::readBlocks));
    }

    private void readBlocks(World world) {
        for (long height = world.machines().getFirst().ledger().certified().height(); height > 0; height--) {
            Block block = world.monitor().block(height);
            for (BlockBody.Entry entry : BlockBody.of(block).entries()) {
                long carriedMillis =
                        firstCarriedMillis.getOrDefault(entry.action().toItem(), 0L);
                worstMillis =
                        Math.max(worstMillis, carriedMillis - block.header().timeMillis());
            }
        }
    }
}
