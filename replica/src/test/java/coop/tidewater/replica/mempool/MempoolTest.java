package coop.tidewater.replica.mempool;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.ReplayLimit;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Tempo;
import coop.tidewater.replica.wire.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MempoolTest {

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
        Mempool mempool = newOutbox();
        List<Item> items = List.of(item(1));
        var carried = new ArrayList<Integer>();
        for (boolean insists : List.of(false, false, true)) {
            mempool.cargo().screened(new Message.ForwardBatch(0, items, insists), items);
            carried.add(mempool.take(Item.MAX_BYTES, 0).count());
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

    private static Mempool newOutbox() {
        var random = new SplittableRandom(1);
        var mempool = new Mempool(new Context(
                Hash.ZERO,
                0,
                ReplicaSettings.standard(0, 1, true, ReplayLimit.STANDARD),
                null,
                STILL,
                null,
                null,
                new Tempo(),
                null,
                random,
                new Counters()));
        mempool.uplink().keep(Pace.standard(4), 4);
        return mempool;
    }
}
