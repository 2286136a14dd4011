package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.STRETCH_PATIENCE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.ledger.snapshot.Arrears.Unlined;
import coop.tidewater.ledger.snapshot.Checked;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Restorable;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Filling;
import coop.tidewater.replica.wire.Message;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FillerTest {
    private static final long HEIGHT = 7;
    private static final int STRETCHES = 100;
    private static final Restorable KEEPS_ALL = (Restorable)
            Proxy.newProxyInstance(Restorable.class.getClassLoader(), new Class<?>[] {Restorable.class}, (_, _, _) ->
                    (Checked) () -> Delivery.KEPT);

    private final TestNode node = new TestNode(4);
    private final Certifier certifier = BlockSyncTest.certifierOf(node);
    private final Downloader downloader = new Downloader(node.peers, node, 1 << 20);
    private final Filler filler =
            new Filler(downloader, TestNode.ALL_SIGNATURES_HOLD, certifier::lineage, node.effects, node, node.counters);

    @Test
    void noForecastIsMadeForPagesThatTakeManyAnswersEach() {
        var page = new PieceId(PieceId.Kind.POSTS, 0, Hash.ZERO);
        filler.lacks(new Shortfall(true, List.of(), List.of(page), 10));
        for (int answer = 0; answer < 100; answer++) {
            filler.receive(1, new Message.AskPiece(page), new byte[30_000]);
            filler.checked(node.fillings.removeFirst(), Delivery.KEPT);
            filler.lacks(new Shortfall(false, List.of(), List.of(page), 10));
        }

        assertThat(filler.progress()).hasValue("3 MB fetched, 10 pages to go");
    }

    @Test
    void theBlockWhosePlaceARestartHasTakenIsNotKept() {
        var next = new Roster(1, node.roster.seats());
        Block restart = block(Optional.of(next.hash()));
        certifier.resumeAt(
                restart.header(), node.lineage.thenTrusting(List.of(new EpochChange(restart.certified(), next))));
        lack(new Arrears.Gap(HEIGHT, HEIGHT, 1));

        assertThat(deliver(block(Optional.empty()))).isEqualTo(Delivery.FORGED);
        assertThat(deliver(restart)).isEqualTo(Delivery.KEPT);
    }

    @Test
    void norIsACertifiedBlockWithAnotherHashThanTheLedgerNames() {
        Block named = block(Optional.empty());
        Hash hash = named.header().hash(certifier.committee().network());
        lack(new Arrears.Gap(HEIGHT, HEIGHT, 1, Optional.of(hash)));

        assertThat(deliver(block(Optional.of(Hash.ZERO)))).isEqualTo(Delivery.FORGED);
        assertThat(deliver(named)).isEqualTo(Delivery.KEPT);
    }

    @Test
    void aBlockThatIsKeptAheadOfItsTurnIsNotAskedForAgain() {
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, HEIGHT, 0));
        lack(new Arrears.Gap(HEIGHT - 2, HEIGHT, 3));
        deliver(block(Optional.empty()));

        lack(new Arrears.Gap(HEIGHT - 1, HEIGHT, 2));
        filler.tick(false, true);

        assertThat(node.sent).extracting(TestNode.Sent::message).containsOnly(new Message.AskSkipped(HEIGHT - 1));
    }

    @Test
    void aLongGapTakesFarFewerRoundTripsThanItHasStretchesThoughSomeAnswersAreForged() {
        var wide = new TestNode(7);
        var itsDownloader = new Downloader(wide.peers, wide, 1 << 20);
        var lines = new Filler(
                itsDownloader, TestNode.ALL_SIGNATURES_HOLD, () -> wide.lineage, wide.effects, wide, wide.counters);
        wide.peers.seated().forEach(peer -> wide.peers.claims(peer.id, STRETCHES, 0));
        long left = STRETCHES;
        int checks = 0;
        lines.owes(linesEndingBy(left));
        for (int trips = 0; trips < STRETCHES / 2; trips++) {
            for (lines.tick(false, true); !wide.fillings.isEmpty(); lines.tick(false, true)) {
                boolean isForged = ++checks % 12 == 0;
                lines.checked(wide.fillings.removeFirst(), isForged ? Delivery.FORGED : Delivery.KEPT);
                lines.owes(linesEndingBy(isForged ? left : --left));
            }
            answerAll(wide, itsDownloader, lines);
        }
        assertThat(left).isZero();
    }

    @Test
    void aStretchThatNobodyGivesIsAskedForBlockByBlock() {
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, HEIGHT, 0));
        filler.owes(new Arrears(Optional.empty(), Optional.of(new Unlined(1, HEIGHT, HEIGHT)), false));
        filler.tick(false, true);
        node.pass(STRETCH_PATIENCE_MILLIS + 1);
        filler.tick(false, true);

        assertThat(node.sent)
                .extracting(TestNode.Sent::message)
                .containsExactly(new Message.AskChains(1, HEIGHT), new Message.AskChains(HEIGHT, HEIGHT));
    }

    /** The blocks after a stall have 5 MB each, and the node's votes would queue behind them. */
    @Test
    void skippedBlocksAreAskedForTwoAtATimeUntilTheyProveShort() {
        var wide = new TestNode(100);
        var itsFiller = new Filler(
                new Downloader(wide.peers, wide, 1 << 20),
                TestNode.ALL_SIGNATURES_HOLD,
                certifier::lineage,
                wide.effects,
                wide,
                wide.counters);
        wide.peers.seated().forEach(peer -> wide.peers.claims(peer.id, 100, 0));
        itsFiller.owes(new Arrears(Optional.of(new Arrears.Gap(1, 100, 100)), Optional.empty(), false));

        for (int sweep = 0; sweep < 5; sweep++) {
            wide.pass(100);
            itsFiller.tick(false, true);
        }

        assertThat(wide.sent).hasSize(2);
    }

    private void lack(Arrears.Gap gap) {
        filler.owes(new Arrears(Optional.of(gap), Optional.empty(), false));
    }

    private Delivery deliver(Block block) {
        filler.receive(1, new Message.AskSkipped(HEIGHT), bytesOf(block));
        Filling filling = node.fillings.removeFirst();
        Delivery delivery = filling.checkFor(KEEPS_ALL).keep();
        filler.checked(filling, delivery);
        return delivery;
    }

    private static Arrears linesEndingBy(long height) {
        return new Arrears(
                Optional.empty(), endingBy(height).map(stretch -> stretch.followedBy(FillerTest::endingBy)), false);
    }

    private static Optional<Unlined> endingBy(long height) {
        return height > 0 ? Optional.of(new Unlined(height, height, height)) : Optional.empty();
    }

    private static void answerAll(TestNode asker, Downloader downloader, Filler filler) {
        downloader.tick();
        asker.pass(100);
        List<TestNode.Sent> asked = List.copyOf(asker.sent);
        asker.sent.clear();
        for (TestNode.Sent sent : asked.reversed()) {
            var request = (Message.AskChains) sent.message();
            downloader
                    .receive(sent.peer(), Message.Slice.of(request, new byte[1]).getFirst())
                    .ifPresent(bytes -> filler.receive(sent.peer(), request, bytes));
        }
    }

    private static Block block(Optional<Hash> nextRoster) {
        Hash none = Hash.ZERO;
        byte[] body = new BlockBody(List.of(), List.of(), Optional.empty()).bytes();
        var header =
                new BlockHeader(HEIGHT, 0, HEIGHT, 0, 0, 0, none, none, BlockBody.hashOf(body), none, none, nextRoster);
        var all = new Certificate(BitSet.valueOf(new long[] {0b1111}), BlsSignature.of(new byte[BlsSignature.BYTES]));
        return new Block(new CertifiedHeader(header, all), body);
    }

    private static byte[] bytesOf(Block block) {
        var out = new Encoder();
        block.encode(out);
        return out.toBytes();
    }
}
