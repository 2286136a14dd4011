package coop.tidewater.replica.verify;

import static coop.tidewater.replica.Tuning.FAR_BEHIND_BLOCKS;
import static coop.tidewater.replica.Tuning.UNCHECKED_ITEMS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.dag.Tips;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.wire.Vouch;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The two limits on a creator's items that wait for a check, each by itself. In a flood either soon makes up for the other. */
class VouchingTest {
    private static final int CREATOR = 3;
    private static final Hash NONE = Hash.ZERO;
    private static final BlockHeader FIRST =
            new BlockHeader(0, 0, 0, 0, 0, 0, NONE, NONE, NONE, NONE, NONE, Optional.empty());

    private final TestNode node = new TestNode(4);
    private final Pace pace = Pace.standard(4).withSharedChecking();
    private final Hashgraph graph = new Hashgraph(4, Rules.standard(4));
    private final Tips tips = new Tips(node.roster, pace, 0, graph, node.peers, node);
    private final Certifier certifier = new Certifier(
            TestNode.ALL_SIGNATURES_HOLD,
            new Durability(node.effects),
            node.peers,
            node.effects,
            node,
            node.counters,
            FIRST,
            node.lineage);
    private final Vouching vouching =
            new Vouching(node.roster, pace, graph, tips, certifier, node.peers, node.effects, node, node.counters);

    @Test
    void aCreatorIsNotBuiltOnWhileTooManyOfItsItemsWait() {
        Event flood = admit(UNCHECKED_ITEMS + 1);
        assertThat(tips.mayChoose(CREATOR)).isFalse();

        vouching.foundGood(flood.ref());
        assertThat(tips.mayChoose(CREATOR)).isTrue();
    }

    @Test
    void aNodeThatChecksEverythingChecksNothingWhileItsLedgerIsFarBehind() {
        var checksAll = new Vouching(
                node.roster, Pace.standard(4), graph, tips, certifier, node.peers, node.effects, node, node.counters);
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, FAR_BEHIND_BLOCKS, 0));
        certifier.tick(true);
        checksAll.admitted(eventIn(1), 0);
        assertThat(node.called).containsExactly("check");

        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, FAR_BEHIND_BLOCKS + 1, 0));
        certifier.tick(true);
        checksAll.admitted(eventIn(2), 0);
        assertThat(node.called).containsExactly("check");
        assertThat(certifier.prefersBlocks()).isTrue();
    }

    @Test
    void aNodeThatHasStartedChecksNothingAheadInTheRoundsOfItsLog() {
        var checksAll = new Vouching(
                node.roster, Pace.standard(4), graph, tips, certifier, node.peers, node.effects, node, node.counters);
        certifier.recovered(List.of(eventIn(1)), List.of());

        checksAll.admitted(eventIn(1), 0);
        assertThat(node.called).doesNotContain("check");

        checksAll.admitted(eventIn(2), 0);
        assertThat(node.called).containsOnlyOnce("check");
    }

    @Test
    void fewerMayWaitOnceItsItemsHaveTakenNoPositions() {
        takePart(0, 1, 2, CREATOR);
        admit(UNCHECKED_ITEMS);
        assertThat(tips.mayChoose(CREATOR)).isTrue();

        vouching.applied(List.of(eventOf(2 * UNCHECKED_ITEMS)), List.of(0));
        vouching.sweep();
        assertThat(tips.mayChoose(CREATOR)).isFalse();
    }

    @Test
    void butNotIfRoundsNeedIt() {
        takePart(0, 1, CREATOR);
        admit(UNCHECKED_ITEMS);

        vouching.applied(List.of(eventOf(2 * UNCHECKED_ITEMS)), List.of(0));
        vouching.sweep();
        assertThat(tips.mayChoose(CREATOR)).isTrue();
    }

    /** Vouchers spare nobody their checks, so thousands in each event held up every ledger. */
    @Test
    void aCreatorThatCarriesFarMoreProofsOfForksThanThereAreSeatsIsNeitherBuiltOnNorChecked() {
        var proof = new ForkProof(eventOf(0).signedHeader(), eventOf(1).signedHeader());

        admit(eventOf(Collections.nCopies(4, proof.toItem())));
        assertThat(tips.mayChoose(CREATOR)).isTrue();

        node.called.clear();
        IntStream.range(0, 3).forEach(more -> admit(eventOf(Collections.nCopies(2_000 + more, proof.toItem()))));
        assertThat(tips.mayChoose(CREATOR)).isFalse();
        assertThat(node.called).doesNotContain("check");
    }

    @Test
    void anEventIsVouchedForOnlyOnceItIsBuiltOn() {
        Event checked = admit(1);
        vouching.foundGood(checked.ref());

        assertThat(vouching.takeVouch(eventOf(0), _ -> false)).isNull();
        assertThat(Optional.ofNullable(vouching.takeVouch(eventOf(0), _ -> true))
                        .map(Vouch::known))
                .contains(List.of(checked.ref()));
        assertThat(vouching.takeVouch(eventOf(0), _ -> true)).isNull();
    }

    private void takePart(int... creators) {
        IntStream.of(creators).forEach(creator -> tips.admitted(eventOf(creator, List.of())));
    }

    private Event admit(int items) {
        return admit(eventOf(items));
    }

    private Event admit(Event event) {
        graph.add(event);
        vouching.admitted(event, 0);
        vouching.sweep();
        return event;
    }

    private static Event eventOf(int items) {
        return eventOf(Collections.nCopies(items, new Item(new byte[Signature.BYTES])));
    }

    private static Event eventOf(List<Item> items) {
        return eventOf(CREATOR, items);
    }

    private static Event eventIn(long round) {
        return eventOf(new Slot(CREATOR, round, 0), List.of(new Item(new byte[Signature.BYTES])));
    }

    private static Event eventOf(int creator, List<Item> items) {
        return eventOf(new Slot(creator, 0, 0), items);
    }

    private static Event eventOf(Slot slot, List<Item> items) {
        var blank = new byte[Signature.BYTES];
        Payload payload = Payload.of(items);
        return Event.create(NONE, EpochId.first(NONE), slot, List.of(), 0, payload, _ -> Signature.of(blank));
    }
}
