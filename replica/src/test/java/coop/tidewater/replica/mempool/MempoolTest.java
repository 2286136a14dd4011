package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Tempo;
import coop.tidewater.replica.peers.Offence;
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

    /** Or lying judges could have a busy node shun all its honest peers. */
    @Test
    void aBallotThatCameToNothingIsNotHeldAgainstItsForwardee() {
        assertThat(isBlamedFor(new Operation.CastBallot(0, 1, 0, List.of(0)))).isFalse();
        assertThat(isBlamedFor(new Operation.Transfer(2, 1))).isTrue();
    }

    private static boolean isBlamedFor(Operation operation) {
        var node = new TestNode(4);
        var mempool = new Mempool(node.peers, node.sendQueue, node, node.counters, node.effects, new Tempo(), 1 << 20);
        mempool.uplink().pushesTo(3, 4);
        SigningKey key = SigningKey.fromSeed(Hash.ZERO.bytes());
        Item item = Action.sign(Hash.ZERO, 1, key, 0, operation).toItem();
        mempool.add(new IncomingAction(item, 0, 1, 0, 1, false, 0));
        for (long round : List.of(0L, 10L, 20L)) {
            node.pass(LATE_MILLIS + 1);
            mempool.tick(new Mempool.View(
                    node.roster, round, round, () -> round, () -> 0, false, false, peer -> peer.id == 1));
            mempool.admitted(
                    node.peers.get(1),
                    Event.create(
                            Hash.ZERO,
                            EpochId.first(Hash.ZERO),
                            new Slot(1, round, 0),
                            List.of(),
                            0,
                            Payload.of(List.of(item)),
                            hash -> key.sign(hash.bytes())));
        }
        return node.reputation.isSuspect(1, Offence.Role.FORWARDEE);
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
