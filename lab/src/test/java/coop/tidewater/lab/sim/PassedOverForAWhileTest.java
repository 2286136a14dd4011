package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * A busy honest node's events are lost for three seconds. It then has a chain of several payloads on which nobody has built, and
 * whose lowest events are too old to be parents. So its peers must take that chain whole, or leave the node out.
 */
class PassedOverForAWhileTest {
    private static final int PEER = 0;
    private static final int PASSED_OVER = 1;

    @Test
    void itsPeersSoonBuildOnItAgain() {
        var dropsEvents = new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (!(message instanceof CompactEvent)) {
                    links.pass(peer, message);
                }
            }
        };
        var builtOnRounds = new TreeSet<Long>();
        var watcher = new Middleman() {
            @Override
            public void logged(Event event) {
                event.parents().stream()
                        .filter(parent -> event.creator() == PEER && parent.creator() == PASSED_OVER)
                        .map(EventRef::round)
                        .forEach(builtOnRounds::add);
            }
        };

        Result result = new Script(7)
                .withHeavyLoad()
                .during(2, 5, new Wiretap(PASSED_OVER, _ -> dropsEvents))
                .during(7, 8, new Wiretap(PEER, _ -> watcher))
                .run(8);

        assertThat(result.violations()).isEmpty();
        assertThat(builtOnRounds).hasSizeGreaterThan(1);
    }
}
