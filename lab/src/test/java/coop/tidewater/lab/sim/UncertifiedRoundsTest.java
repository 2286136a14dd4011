package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Rounds are decided and none is certified, as when a liar's items take longer to check than the next take to come. */
class UncertifiedRoundsTest {
    private static final int LIAR = 3;

    @Test
    void aLiarsEventsStandAgainstItThoughTheirRoundsAreDecided() {
        var heldBytes = new AtomicLong();
        Script script =
                new Script(4).withStandIns().during(4, 94, new Hoards(List.of(LIAR), List.of(0), 900, 1, 0.5, false));
        for (int node = 0; node < LIAR; node++) {
            script.during(4, 94, new Wiretap(node, tapped -> new Middleman() {
                @Override
                public void incoming(int peer, Message message, Channel replica) {
                    if (!(message instanceof Message.Share)) {
                        replica.pass(peer, message);
                    }
                }

                @Override
                public void logged(Event event) {
                    heldBytes.addAndGet(
                            tapped.id() == 0 && event.creator() == LIAR
                                    ? event.payload().sizeBytes()
                                    : 0);
                }
            }));
        }

        assertThat(script.run(6).violations()).isEmpty();
        assertThat(heldBytes.get() >> 20).as("megabytes in a minute and a half").isBetween(1L, 90L);
    }
}
