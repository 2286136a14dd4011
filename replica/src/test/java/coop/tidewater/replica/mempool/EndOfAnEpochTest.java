package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.Tempo;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndOfAnEpochTest {
    private static final int SEATS = 300;
    private static final int VOID_ROUNDS = 7;

    private final TestNode node = new TestNode(SEATS);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Mempool mempool;

    EndOfAnEpochTest() {
        var tempo = new Tempo();
        tempo.keep(Pace.standard(SEATS), SEATS);
        mempool = new Mempool(node.peers, node.sendQueue, node, node.counters, node.effects, tempo, 1 << 20);
        mempool.uplink().pushesTo(SEATS - 1, SEATS);
    }

    @Test
    void whatItLeftUnorderedGoesFirstButNotAllAtOnce() {
        List<Item> voided = Stream.generate(this::anyItem).limit(400).toList();
        end(List.of(Payload.of(voided)), List.of());
        Item fresh = submit();

        var carried = new ArrayList<>(nextPayload(0));
        assertThat(carried)
                .startsWith(voided.get(0), voided.get(1))
                .endsWith(fresh)
                .hasSizeBetween(20, 220);

        carried.removeLast();
        while (mempool.hasPayload()) {
            carried.addAll(nextPayload(0));
        }
        assertThat(carried).isEqualTo(voided);
    }

    @Test
    void anActionIsLeftToTheCreatorThatGoesOnButNotForGood() {
        Item withOneThatStays = submit();
        Item withOneThatLeaves = submit();
        admit(1, 100, withOneThatStays);
        admit(2, 100, withOneThatLeaves);
        assertThat(nextPayload(100)).isEmpty();

        end(List.of(), List.of(Payload.of(List.of(withOneThatLeaves))));

        assertThat(nextPayload(0)).containsExactly(withOneThatLeaves);
        mempool.settle(withOneThatLeaves);
        assertThat(nextPayload(VOID_ROUNDS + FRESH_ROUNDS + 1)).isEmpty();
        assertThat(nextPayload(VOID_ROUNDS + FRESH_ROUNDS + 2)).containsExactly(withOneThatStays);
    }

    @Test
    void carryingLeftoversIsNoWaste() {
        Item action = anyItem();
        admit(1, 100, action);
        end(List.of(), List.of());

        assertThat(admit(1, VOID_ROUNDS, action)).isZero();
        assertThat(admit(1, VOID_ROUNDS + 1, action)).isOne();
    }

    private void end(List<Payload> own, List<Payload> abandoned) {
        mempool.enter(node.roster, new Mempool.Voided(own, abandoned, VOID_ROUNDS));
    }

    private Item submit() {
        Item item = anyItem();
        mempool.add(new IncomingAction(item, 0, 0, 0, 1, false, 0));
        return item;
    }

    /** Returns how many of its items were taken for repeats. */
    private int admit(int creator, long round, Item item) {
        Event event = Event.create(
                Hash.ZERO,
                EpochId.first(Hash.ZERO),
                new Slot(creator, round, 0),
                List.of(),
                0,
                Payload.of(List.of(item)),
                _ -> Signature.of(new byte[Signature.BYTES]));
        return mempool.admitted(node.peers.get(creator), event);
    }

    private List<Item> nextPayload(long round) {
        node.pass(SLOW_MILLIS);
        node.link.sawEcho(node.peers.get(1), 20);
        mempool.tick(new Mempool.View(node.roster, round, round, () -> round, () -> 0, false, true, _ -> false));
        return mempool.take(Payload.MAX_BYTES).items();
    }

    private Item anyItem() {
        var bytes = new byte[130];
        random.nextBytes(bytes);
        bytes[0] = 0;
        return new Item(bytes);
    }
}
