package coop.tidewater.replica.mempool;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.Tempo;
import coop.tidewater.replica.wire.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MempoolTest {

    @Test
    void aCopyThatWasBeingCheckedWhileTheFirstLeftIsCarriedOnlyIfItsSenderInsists() {
        Mempool mempool = newMempool();
        List<Item> items = List.of(item(1));
        var carried = new ArrayList<Integer>();
        for (boolean insists : List.of(false, false, true)) {
            mempool.forwarded().screened(new Message.ForwardBatch(0, items, insists), items);
            carried.add(mempool.take(Item.MAX_BYTES).count());
        }

        assertThat(carried).containsExactly(1, 0, 1);
    }

    @Test
    void norIsOneThatAnotherEventCarriesWhileItWaits() {
        for (boolean insists : List.of(false, true)) {
            var node = new TestNode(4);
            var seen = new SeenCache();
            var uplink = new Uplink(node.sendQueue, new Tempo(), node);
            var forwarded = new ForwardedActions(node.peers, node.effects, node, node.counters, uplink, seen);
            List<Item> items = List.of(item(1));
            var batch = new Message.ForwardBatch(0, items, insists);
            forwarded.receive(1, batch, true);
            forwarded.screened(batch, items);
            var payload = new HashSet<Item>();

            seen.note(Payload.of(items));
            forwarded.unload(payload, Item.MAX_BYTES, Item.MAX_BYTES);

            assertThat(payload).hasSize(insists ? 1 : 0);
            assertThat(forwarded.sizeBytes()).isZero();
        }
    }

    /** History is not sealed until they are ordered. */
    @Test
    void itsOwnHoldsDoNotWaitBehindPeersBatches() {
        Mempool mempool = newMempool();
        List<Item> batch = IntStream.range(2, 1_000).mapToObj(MempoolTest::item).toList();
        mempool.forwarded().screened(new Message.ForwardBatch(0, batch, true), batch);
        mempool.forwarded().addOwn(item(0));
        mempool.forwarded().addOwn(item(1));

        assertThat(mempool.take(Item.MAX_BYTES).items()).startsWith(item(0), item(1), item(2));
    }

    private static Item item(int number) {
        return new Item(ByteBuffer.allocate(100).putInt(96, number).array());
    }

    private static Mempool newMempool() {
        var node = new TestNode(4);
        var mempool = new Mempool(node.peers, node.sendQueue, node, node.counters, node.effects, new Tempo(), 1 << 20);
        mempool.uplink().pushesTo(3, 4);
        return mempool;
    }
}
