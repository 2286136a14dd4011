package coop.tidewater.lab.sim;

import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rounds come to need nodes that had left them. A paused node keeps its links, as one that has lost its power seems to. */
class NoSeatToSpareTest {
    private static final int NODES = 16;
    private static final int HEALTHY = 5;
    private static final List<Integer> A_THIRD = IntStream.range(0, 5).boxed().toList();
    private static final List<Integer> SLOW = IntStream.range(11, NODES).boxed().toList();
    private static final int FAULT_SECOND = 9;
    private static final int SECONDS = FAULT_SECOND + 6;

    private final Script script = new Script(NODES).asAmong300().withStandIns();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowNodesStepInWhenAThirdDie(boolean isSilent) {
        script.during(4, SECONDS, slow()).during(FAULT_SECOND, SECONDS, death(A_THIRD, isSilent));

        assertThat(longestRoundMillis()).isLessThan(SLOW_MILLIS);
    }

    @Test
    void thoseThatTurnSlowDoNotAllCountOnEachOther() {
        script.during(4, SECONDS, death(A_THIRD.subList(0, 2), false)).during(FAULT_SECOND, SECONDS, slow());

        assertThat(longestRoundMillis()).isLessThan(SLOW_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatHasDroppedOutComesBack(boolean isSilent) {
        script.during(4, SECONDS, new Wiretap(NODES - 1, clock -> new Middleman() {
                    @Override
                    public void incoming(int peer, Message message, Channel replica) {
                        if (!(message instanceof CompactEvent) || clock.nowMillis() >= 1000 * FAULT_SECOND) {
                            replica.pass(peer, message);
                        }
                    }
                }))
                .during(FAULT_SECOND, SECONDS, death(A_THIRD, isSilent));

        assertThat(longestRoundMillis()).isLessThan(SLOW_MILLIS);
    }

    private static SimFault slow() {
        return new SimFault.PoorLink(SLOW, Conditions.TARGET.withDelay(300_000));
    }

    private static SimFault death(List<Integer> nodes, boolean isSilent) {
        return isSilent ? new SimFault.Pause(nodes) : new SimFault.Crash(nodes, false);
    }

    /** Between a healthy node's events, from the fault on. */
    private long longestRoundMillis() {
        var millis = new ArrayList<>(List.of(1000L * FAULT_SECOND));
        script.during(1, SECONDS, new Wiretap(HEALTHY, clock -> new Middleman() {
            @Override
            public void logged(Event event) {
                if (event.creator() == HEALTHY
                        && clock.nowMillis() > millis.getLast()
                        && clock.nowMillis() < 1000L * SECONDS) {
                    millis.add(clock.nowMillis());
                }
            }
        }));
        assertThat(script.run(SECONDS).violations()).isEmpty();
        millis.add(1000L * SECONDS);
        return IntStream.range(1, millis.size())
                .mapToLong(i -> millis.get(i) - millis.get(i - 1))
                .max()
                .orElseThrow();
    }
}
