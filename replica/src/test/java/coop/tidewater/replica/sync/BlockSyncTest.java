package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.ReplayLimit;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.wire.Message;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node is 600 blocks behind. The first peer that it asks is a liar, whose every answer comes with junk that would fill the room for blocks that cannot be checked yet. */
class BlockSyncTest {
    private static final long NEWEST = 600;
    private static final int ROUND_TRIP_MILLIS = 100;
    private static final byte[] BODY = new byte[200 << 10];
    private static final Hash BODY_HASH = BlockBody.hashOf(BODY);
    private static final byte[] JUNK = new byte[40 << 20];

    private final TestNode node = new TestNode(4);
    private final Certifier certifier = certifierOf(node);
    private final Downloader downloader = new Downloader(node.peers, node, 1 << 30);
    private BlockSync sync = syncWith(MemoryBudget.STANDARD);

    private BlockSync syncWith(MemoryBudget memory) {
        return new BlockSync(
                certifier,
                ReplicaSettings.standard(0, 1, true, ReplayLimit.STANDARD, 1 << 20, memory),
                node.peers,
                downloader,
                new ReadGate(certifier, node.peers, List.of()),
                node.effects,
                node,
                node.counters);
    }

    static Certifier certifierOf(TestNode node) {
        return new Certifier(
                TestNode.ALL_SIGNATURES_HOLD,
                new Durability(node.effects),
                node.peers,
                node.effects,
                node,
                node.counters,
                block(0, BODY).header(),
                node.lineage);
    }

    @Test
    void junkFarAheadDoesNotSlowItDown() {
        assertThat(roundTripsToCatchUp(new Message.AskBlock(NEWEST, true))).isLessThan(75);
    }

    @Test
    void aLongRoundFromItsOwnLogIsFetchedIfThePeersHaveItsBlock() {
        orderFromTheLog(1);
        orderFromTheLog(2);
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, 2, 0));
        sync.sweep();
        sync.tick();
        List.copyOf(node.sent).forEach(sent -> answer(sent.peer(), (Message.AskBlock) sent.message(), BODY));
        node.outlines.forEach(outline -> sync.filled(outline, Optional.of(BODY)));
        sync.tick();
        certifier.tick(true);

        assertThat(node.called).containsSubsequence("replay", "replay").doesNotContain("apply", "halt");
    }

    @Test
    void ofARoundThatItHoldsItAsksForTheOutlineAndForTheActionsOnlyIfThatIsOfNoUse() {
        orderFromTheLog(1);
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, 1, 0));
        sync.sweep();
        sync.tick();
        answer(node.sent.getFirst().peer(), Message.AskBlock.outline(1), BODY);
        sync.filled(node.outlines.getFirst(), Optional.empty());
        sync.tick();

        assertThat(node.sent)
                .extracting(TestNode.Sent::message)
                .containsExactly(Message.AskBlock.outline(1), Message.AskBlock.lean(1, 0));
    }

    @Test
    void shortAnswersDoNotMakeItAskForMoreLongOnesAtOnce() {
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, NEWEST, 0));
        for (long height = 1; height <= 100; height++) {
            downloader.want(new Message.AskBlock(height, false), 0);
            answer(node.sent.getLast().peer(), new Message.AskBlock(height, false), new byte[0]);
            node.pass(ROUND_TRIP_MILLIS);
        }

        assertThat(LongStream.rangeClosed(1, NEWEST)
                        .takeWhile(height -> downloader.wantIfRoom(Message.AskBlock.lean(height, 0))))
                .hasSizeLessThanOrEqualTo(Tuning.CANDIDATES);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 5000", "-1, 5000"})
    void itIsAppliedIfTheyLackItOrGiveNothing(long peersHeight, int waitMillis) {
        orderFromTheLog(1);
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, peersHeight, 0));
        node.pass(waitMillis);
        certifier.tick(true);

        assertThat(node.called).contains("apply");
    }

    @Test
    void afterAPauseItDoesNotSayThatItWaitsForNoBlocks() {
        node.peers.seated().forEach(peer -> {
            peer.claims(node.lineage.id(), Message.Listening.YES, Message.Witness.YES);
            node.peers.claims(peer.id, 0, 0);
        });
        sync.sweep();
        node.pass(2 * Tuning.RECENT_LAG_MILLIS);
        sync.sweep();

        assertThat(sync.waitingFor()).contains("fresh news from its peers");
    }

    private void orderFromTheLog(long round) {
        Event event = Event.create(
                Hash.ZERO,
                node.lineage.id(),
                new Slot(1, round, 0),
                List.of(),
                0,
                Payload.of(Collections.nCopies(Tuning.LONG_ROUND_ITEMS, new Item(new byte[] {1}))),
                _ -> Signature.of(new byte[Signature.BYTES]));
        certifier.recovered(List.of(event), List.of());
        certifier.ordered(new OrderedRound(round, 0, 0, List.of(event)));
    }

    @Test
    void blocksWaitForASlowLedgerOnlyAsFarAsTheirBytesFit() {
        var small = new MemoryBudget(3L << 30, 32L * 3 * BODY.length);
        sync = syncWith(small);
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, NEWEST, 0));
        for (int trip = 0; trip < 10; trip++) {
            sync.sweep();
            sync.tick();
            downloader.tick();
            node.pass(ROUND_TRIP_MILLIS);
            List<TestNode.Sent> asked = List.copyOf(node.sent);
            node.sent.clear();
            asked.forEach(sent -> answer(sent.peer(), (Message.AskBlock) sent.message(), BODY));
        }
        assertThat(certifier.fetchedBytes()).isEqualTo(small.fetchedBytes());

        certifier.applied(block(1, BODY).header(), node.roster);
        certifier.tick(true);
        sync.tick();
        assertThat(certifier.nextHeight()).isEqualTo(5);
    }

    /** The link carries eleven of these blocks in a round trip, so it takes 55 at least. */
    private int roundTripsToCatchUp(Message.AskBlock unasked) {
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, NEWEST, 0));
        int liar = -1;
        int trips = 0;
        for (; certifier.certified().height() < NEWEST; trips++) {
            sync.sweep();
            sync.tick();
            downloader.tick();
            node.pass(ROUND_TRIP_MILLIS);
            List<TestNode.Sent> asked = List.copyOf(node.sent);
            node.sent.clear();
            liar = trips == 0 ? asked.getFirst().peer() : liar;
            for (TestNode.Sent sent : asked) {
                if (sent.peer() == liar) {
                    answer(liar, unasked, JUNK);
                }
                answer(sent.peer(), (Message.AskBlock) sent.message(), BODY);
            }
            sync.tick();
            LongStream.range(certifier.certified().height() + 1, certifier.nextHeight())
                    .forEach(height -> certifier.applied(block(height, BODY).header(), node.roster));
            certifier.tick(true);
        }
        return trips;
    }

    private void answer(int peer, Message.AskBlock request, byte[] body) {
        var out = new Encoder();
        block(request.height(), body).encode(out);
        for (Message.Slice slice : Message.Slice.of(request, out.toBytes())) {
            downloader.receive(peer, slice).ifPresent(bytes -> sync.receive(peer, request, bytes));
        }
    }

    private static Block block(long height, byte[] body) {
        Hash none = Hash.ZERO;
        var header = new BlockHeader(height, 0, height, 0, 0, 0, none, none, BODY_HASH, none, none, Optional.empty());
        var all = new Certificate(BitSet.valueOf(new long[] {0b1111}), BlsSignature.of(new byte[BlsSignature.BYTES]));
        return new Block(new CertifiedHeader(header, all), body);
    }
}
