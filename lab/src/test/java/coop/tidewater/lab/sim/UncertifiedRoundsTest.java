package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.liar.Shadow;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Rounds are decided and none is certified, as when a liar's items take longer to check than the next take to come. */
class UncertifiedRoundsTest {
    private static final int LIAR = 3;

    @Test
    void aLiarsEventsStandAgainstItThoughTheirRoundsAreDecided() {
        var heldBytes = new AtomicLong();
        var lie = new SimFault.Lie(List.of(LIAR), liar -> new Shadow(liar, 0, halfOfTheLongestPayload(liar)));
        Script script = new Script(4).withStandIns().during(4, 94, lie);
        for (int node = 0; node < LIAR; node++) {
            script.during(4, 94, new Wiretap(node, tapped -> new DeafToShares() {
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

    /** At a steady crawl, the graph would grow for as long as the certificates stay away. */
    @Test
    void ownEventsComeEverMoreSlowly() {
        Script script = new Script(4).asAmong300().withStandIns();
        for (int node = 0; node < 4; node++) {
            script.during(4, 2_001, new Wiretap(node, _ -> new DeafToShares()));
        }
        var rounds = new ArrayList<Long>();

        assertThat(script.run(2, second -> rounds.add(second.round())).violations())
                .isEmpty();
        assertThat(rounds.get(2_000) - rounds.get(1_800)).isBetween(1L, (rounds.get(400) - rounds.get(200)) / 2);
    }

    private static class DeafToShares implements Middleman {
        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (!(message instanceof Message.Share)) {
                replica.pass(peer, message);
            }
        }
    }

    /** Proofs for another epoch, which the ledger ignores. */
    private static Payload halfOfTheLongestPayload(Insider liar) {
        var header =
                liar.sign(new Slot(LIAR, 0, 0), List.of(), 0, Payload.EMPTY).signedHeader();
        Item item = new ForkProof(99, 0, header, header).toItem();
        return Payload.of(Collections.nCopies(Payload.MAX_BYTES / 2 / item.encodedBytes(), item));
    }
}
