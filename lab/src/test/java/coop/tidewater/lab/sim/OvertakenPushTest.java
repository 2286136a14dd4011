package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A liar passes on each of an honest node's events to everybody, just ahead of that node's own push. */
class OvertakenPushTest {
    private static final int VICTIM = 1;
    private static final int LIAR = 6;

    @Test
    void aCreatorWhoseEveryPushIsOvertakenStillHasItsEventsOrdered() {
        Result result = new Script(7).during(2, 16, new Overtaking()).run(16);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.EVENTS_DUPLICATE)).isGreaterThan(100);
        assertThat(result.counts().of(Mark.EVENTS_STALE)).isZero();
    }

    private record Overtaking() implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of(LIAR);
        }

        @Override
        public void begin(World world) {
            world.machines()
                    .forEach(machine -> machine.delayBy(new Middleman() {
                        @Override
                        public void incoming(int peer, Message message, Channel replica) {
                            if (peer == VICTIM && message instanceof CompactEvent) {
                                replica.pass(machine.id() == LIAR ? 0 : LIAR, message);
                            }
                            replica.pass(peer, message);
                        }
                    }));
        }

        @Override
        public void end(World world) {
            world.machines().forEach(machine -> machine.delayBy(Middleman.NONE));
        }
    }
}
