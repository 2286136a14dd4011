package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One liar of four, who cannot be suspended, goes on filling its events with items that take longer to check than the next take to come. */
class CostlyItemsDelayTest {
    @Test
    void receiptsGoOnMeanwhile() {
        var costly = new Hoards(List.of(3), List.of(0), 150, 1, 1, true);

        Result result = new Script(4).withStandIns().during(3, 19, costly).run(19);

        assertThat(result.violations()).isEmpty();
        assertThat(result.waits().millisAt(50)).isLessThan(2_000);
        assertThat(result.counts().of(Mark.CREATORS_FOUND_COSTLY)).isPositive();
    }

    /** Bad items stand in for good ones that take no position, and convict nobody. So nobody is suspended here. */
    @Test
    void alsoIfASecondLiarBuildsOnTheFirst() {
        var gang = new ArrayList<Insider>();
        var lie = new SimFault.Lie(List.of(5, 6), liar -> {
            gang.add(liar);
            return new Pair(gang, liar);
        });

        Result result = new Script(7)
                .withStandIns()
                .withoutSuspension()
                .during(3, 19, lie)
                .run(19);

        assertThat(result.violations()).isEmpty();
        assertThat(result.waits().millisAt(50)).isLessThan(2_000);
    }

    /** In each round the first liar makes three full events, and the second an empty one on top of them. They first wait a second, or they would fork. */
    private record Pair(List<Insider> gang, Insider self) implements Middleman {
        private static final Payload JUNK = Payload.of(
                Collections.nCopies(EventLimits.maxPayloadBytes(7) / Signature.BYTES, new Item(new byte[0])));

        @Override
        public void outgoing(int peer, Message message, Channel links) {}

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (self.equals(gang.getFirst())
                    && self.clock().nowMillis() > 4_000
                    && peer == 0
                    && message instanceof CompactEvent event
                    && event.ref().creator() == 0
                    && event.ref().index() == 0) {
                EventRef top = event.ref();
                for (int index = 0; index < 3; index++) {
                    top = publish(self, index, top, JUNK);
                }
                publish(gang.getLast(), 0, top, Payload.EMPTY);
            }
        }

        private static EventRef publish(Insider liar, int index, EventRef parent, Payload payload) {
            Event event = liar.sign(new Slot(liar.self(), parent.round(), index), List.of(parent), 0, payload);
            IntStream.range(0, 5).forEach(honest -> liar.send(honest, CompactEvent.whole(event)));
            return event.ref();
        }
    }
}
