package coop.tidewater.lab.sim;

import static coop.tidewater.replica.Tuning.CURRENT_LAG_BLOCKS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import org.junit.jupiter.api.Test;

/** Three of 300 real nodes left the graph like this, and no round ended for 20 s once they were needed. */
class LaggingLedgerTest {
    private static final int LAST_HEIGHT = 10;
    private static final int LOST_ROUND = LAST_HEIGHT + CURRENT_LAG_BLOCKS + 15;

    private long admittedRound;
    private long admittedSoonAfter;

    @Test
    void aNodeWhoseLedgerIsFarBehindStillPullsALostEvent() {
        var deaf = new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                long round = message instanceof CompactEvent event ? event.ref().round() : -1;
                admittedSoonAfter = round == LOST_ROUND + 15 ? admittedRound : admittedSoonAfter;
                boolean isLost = switch (message) {
                    case Message.Share _, Message.Certified _, Message.Slice _ -> admittedRound > LAST_HEIGHT;
                    default -> peer == 1 && round == LOST_ROUND;
                };
                if (!isLost) {
                    replica.pass(peer, message);
                }
            }

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (!(message instanceof Message.Inventory)) {
                    links.pass(peer, message);
                }
            }

            @Override
            public void logged(Event event) {
                admittedRound = Math.max(admittedRound, event.round());
            }
        };

        Result result = new Script(4).during(0, 16, new Wiretap(3, _ -> deaf)).run(16);

        assertThat(result.violations()).isEmpty();
        assertThat(admittedSoonAfter).isGreaterThan(LOST_ROUND + 5);
    }
}
