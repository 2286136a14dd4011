package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import org.junit.jupiter.api.Test;

/** A liar that shows its events to one honest node alone can have the others shun that node's. Here they never get them at all. */
class ShunnedNodeTest {
    private static final int SHUNNED = 3;

    @Test
    void aNodeWhoseEventsAreNeverOrderedForwardsItsMembersActions() {
        var dropsEvents = new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (!(message instanceof CompactEvent)) {
                    links.pass(peer, message);
                }
            }
        };

        Result result = new Script(7)
                .withDepth(8)
                .during(2, 20, new Wiretap(SHUNNED, _ -> dropsEvents))
                .run(20);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.EVENTS_STALE)).isPositive();
        assertThat(result.counts().of(Mark.ITEMS_SENT_AGAIN))
                .as("only those that it had carried before it knew")
                .isLessThan(50);
    }
}
