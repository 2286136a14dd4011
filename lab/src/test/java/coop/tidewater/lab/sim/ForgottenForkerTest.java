package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.liar.Tricks;
import coop.tidewater.lab.liar.Twist;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A seat forks for a second, keeps its seat, and then behaves. Long after, when no log holds that fork, a node restarts. */
class ForgottenForkerTest {
    private static final int FORKER = 6;

    private final List<Event> own = new ArrayList<>();
    private int eventsBeforeTheProof = -1;

    @Test
    void aRestartedNodeIsShownTheForkBeforeItSigns() {
        Result result = new Script(7)
                .withStandIns()
                .withoutSuspension()
                .during(3, 4, new SimFault.Lie(List.of(FORKER), insider -> Tricks.twist(insider, Twist.NONE, false)))
                .during(15, 16, new SimFault.Crash(List.of(0), false))
                .during(15.5, 20, new Wiretap(0, _ -> listener()))
                .run(20);

        assertThat(result.violations()).isEmpty();
        assertThat(own).isNotEmpty();
        assertThat(eventsBeforeTheProof).isZero();
    }

    private Middleman listener() {
        return new Middleman() {
            @Override
            public void logged(Event event) {
                if (event.creator() == 0) {
                    own.add(event);
                }
            }

            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (message instanceof Message.ForkAlert && eventsBeforeTheProof < 0) {
                    eventsBeforeTheProof = own.size();
                }
                replica.pass(peer, message);
            }
        };
    }
}
