package coop.tidewater.node.core.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.core.edge.Clock;
import coop.tidewater.node.core.edge.Pace;
import coop.tidewater.node.core.edge.ReplayLimit;
import coop.tidewater.node.core.edge.Settings;
import coop.tidewater.node.core.edge.Tally;
import coop.tidewater.node.core.message.Message;
import coop.tidewater.node.core.shared.Context;
import coop.tidewater.node.core.shared.Tempo;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutboxTest {

    private static final Clock STILL = new Clock() {
        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    };

    @Test
    void aCopyThatWasBeingCheckedWhileTheFirstLeftIsCarriedOnlyIfItsSenderInsists() {
        Outbox outbox = newOutbox();
        List<Item> items = List.of(item(1));
        var carried = new ArrayList<Integer>();
        for (boolean insists : List.of(false, false, true)) {
            outbox.cargo().screened(new Message.Parcel(0, items, insists), items);
            carried.add(outbox.take(Item.MAX_BYTES, 0).count());
        }

        assertThat(carried).containsExactly(1, 0, 1);
    }

    @Test
    void clientsTakeFromWhatIsLeftForAReturningPeerButNeverMostOfIt() {
        Uplink uplink = newOutbox().uplink();
        double idle = uplink.spareBytesPerSecond();
        IntStream.range(0, 1_000_000).forEach(_ -> uplink.answeredClient());

        assertThat(uplink.spareBytesPerSecond()).isStrictlyBetween(idle / 2, idle);
    }

    private static Item item(int number) {
        return new Item(ByteBuffer.allocate(100).putInt(96, number).array());
    }

    private static Outbox newOutbox() {
        var random = new SplittableRandom(1);
        var outbox = new Outbox(new Context(
                Hash.ZERO,
                0,
                Settings.standard(0, 1, true, ReplayLimit.STANDARD),
                null,
                STILL,
                null,
                null,
                new Tempo(),
                null,
                random,
                new Tally()));
        outbox.uplink().keep(Pace.standard(4), 4);
        return outbox;
    }
}
