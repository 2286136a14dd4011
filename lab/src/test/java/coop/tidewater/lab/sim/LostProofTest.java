package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three nodes are shown a proof against node 6 while the network is stalled, so that it cannot be ordered yet. */
class LostProofTest {
    @Test
    void theForkerLosesItsSeatWhenTheNetworkGoesOn() {
        assertSuspended(forkInAStall());
    }

    @Test
    void evenIfAllWhoHoldTheProofRestart() {
        assertSuspended(forkInAStall().during(6, 7, new SimFault.Crash(List.of(3, 4, 5, 6), false)));
    }

    private static Script forkInAStall() {
        return new Script(7)
                .during(2, 7, new SimFault.Crash(List.of(0, 1, 2), false))
                .during(4, 5, new SimFault.Lie(List.of(6), LostProofTest::forker));
    }

    private static void assertSuspended(Script script) {
        Result result = script.run(25);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.FORKERS_FOUND)).isPositive();
        assertThat(result.counts().of(Mark.EPOCHS_ENTERED)).isPositive();
    }

    private static Middleman forker(Insider liar) {
        var slot = new Slot(6, 0, 0);
        Event one = liar.sign(slot, List.of(), 1, Payload.EMPTY);
        Event other = liar.sign(slot, List.of(), 2, Payload.EMPTY);
        liar.sendToAll(new Message.ForkAlert(new ForkProof(one.signedHeader(), other.signedHeader())));
        return Middleman.NONE;
    }
}
