package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.SectionWriter;
import coop.tidewater.ledger.history.ShardPlacement;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.api.FrameWriter;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.SealedHeaders;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.EpochEdit;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rescue under version 1 has abandoned epochs 1 and 2, and begun epoch 1 again. The network has since reached version 3. */
class AbandonedEpochTest {
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    private static final BlsSecretKey BLOCK_KEY = BlsSecretKey.fromSeed(new byte[32]);
    private static final List<Seat> SEATS =
            List.of(new Seat(0, KEY.publicKey(), BLOCK_KEY.publicKey(), KEY.publicKey(), "a:1"));
    private static final Hash PAYMENT = Hash.of(new byte[1]);
    private static final long RESUMED_MILLIS = 1_000;
    private static final int BLOCKS = 15;
    private static final Period.Span SPAN = new Period.Span(new Reach(10, 0), new Reach(10 + BLOCKS, 0), 0, 0, 0);

    /** In each block. They make the headers take several stripes. */
    private static final int BUNDLES = 500;

    private final Genesis genesis =
            new Genesis("old", new Roster(0, Version.FIRST, SEATS), 0, Genesis.Discipline.STANDARD, Hash.ZERO);
    private Lineage lineage = Lineage.of(genesis);
    private final Hash restart;
    private final List<CertifiedHeader> trueBlocks;
    private final Period sealed;

    AbandonedEpochTest() {
        restart = endEpoch(10, 100, Ruling.restart(10).id(), Version.FIRST);
        endEpoch(20, 2_000, Hash.ZERO, Version.FIRST);
        endEpoch(30, 3_000, Hash.ZERO, Version.SECOND);
        endEpoch(40, 4_000, Hash.ZERO, Version.THIRD);
        trueBlocks = LongStream.rangeClosed(11, 10 + BLOCKS)
                .mapToObj(height ->
                        height <= 20 ? block(1, height, RESUMED_MILLIS, restart) : block(2, height, 2_000, Hash.ZERO))
                .toList();
        var claim = new Hold.Claim(Hash.of(coded(trueBlocks).contents()), 7, 0, Ranges.NONE, false);
        sealed = new Period(SPAN).with(new Period.Seal(claim, 4, 45, Ranges.NONE, Ranges.NONE));
    }

    @Test
    void anAbandonedReceiptIsNotBelieved() {
        assertIsRefused(block(1, 15, 200, Hash.ZERO), sealed, coded(trueBlocks));
    }

    @Test
    void norIsOneOfTheEpochAfterIt() {
        assertIsRefused(block(2, 25, 300, Hash.ZERO), sealed, coded(trueBlocks));
    }

    @Test
    void norIsOneThatFollowedTheSameRestart() {
        assertIsRefused(block(1, 11, 150, restart), sealed, coded(trueBlocks));
    }

    @Test
    void norOneWhoseClocksRanAhead() {
        assertIsRefused(block(1, 15, 1_500, Hash.ZERO), sealed, coded(trueBlocks));
        assertIsRefused(block(2, 25, 2_500, Hash.ZERO), sealed, coded(trueBlocks));
    }

    @Test
    void norBesideHeadersThatWereNotSealed() {
        CertifiedHeader abandoned = block(1, 15, 200, Hash.ZERO);
        SealedHeaders forged = coded(Collections.nCopies(BLOCKS, abandoned));

        assertIsRefused(abandoned, sealed, forged);
        assertIsRefused(
                abandoned, sealed, new SealedHeaders(0, coded(trueBlocks).contents(), forged.stripes()));
    }

    @Test
    void norWithAStateFromBeforeTheSeal() {
        assertIsRefused(block(1, 15, 200, Hash.ZERO), new Period(SPAN), SealedHeaders.none(0));
    }

    @Test
    void theTrueOnesAre() {
        assertThat(List.of(block(0, 5, 50, Hash.ZERO), trueBlocks.getFirst(), trueBlocks.get(4), trueBlocks.getLast()))
                .allMatch(shown ->
                        receiptFrom(shown, sealed, coded(trueBlocks)).block().equals(shown));
    }

    @Test
    void alsoIfTheSeatsHaveFailedToSealThemOrAVoteHadLetThemGo() {
        CertifiedHeader shown = trueBlocks.getFirst();

        assertThat(List.of(new Period(SPAN).givenUp(), new Period(Period.Span.at(SPAN.through()))))
                .allMatch(period -> receiptFrom(shown, period, SealedHeaders.none(0))
                        .block()
                        .equals(shown));
    }

    @Test
    @ExpectedToFail(value = "known-6: nothing links it to the chain any more", withExceptions = AssertionError.class)
    void butNoAbandonedOneIsThen() {
        assertIsRefused(block(1, 15, 200, Hash.ZERO), new Period(SPAN).givenUp(), SealedHeaders.none(0));
    }

    private static SealedHeaders coded(List<CertifiedHeader> blocks) {
        var outlines = new Encoder();
        for (CertifiedHeader block : blocks) {
            block.header().encode(outlines);
            outlines.list(Collections.nCopies(BUNDLES, Hash.ZERO), Hash::encode);
        }
        var placement = new ShardPlacement(4, Ranges.of(LongStream.range(0, 7)));
        var target = new SectionWriter.Target(
                new ShardShelf(new MemoryArchive()), 0, placement, ShardPlacement.VACANT, () -> {});
        List<Section> sections = Stream.of(Section.Kind.values())
                .map(kind -> {
                    var writer = new SectionWriter(target, kind, Optional.empty());
                    writer.write(kind == Section.Kind.OUTLINES ? outlines.toBytes() : new byte[1]);
                    return writer.finish(new byte[1]);
                })
                .toList();
        return new Contents(0, SPAN, sections, Ranges.NONE, List.of()).headersIn(outlines.toBytes());
    }

    private Response answerOn(Period period, SealedHeaders headers) {
        var record = new Encoder();
        period.encode(record);
        var summary = StateSummary.of(_ -> new StateSummary.Extent(1, Merkle.leafHash(record.toBytes())), 0);
        var proof = new StateProof(summary, List.of(new StateProof.Leaf(record.toBytes(), List.of())), headers.bytes());
        Hash none = Hash.ZERO;
        var now = new BlockHeader(50, 4, 0, 50, 0, 5_000, none, none, none, summary.root(), none, Optional.empty());
        return new Response.Value(new Answer(proof, Anchor.of(certified(now))));
    }

    private void assertIsRefused(CertifiedHeader shown, Period period, SealedHeaders headers) {
        assertThatThrownBy(() -> receiptFrom(shown, period, headers)).hasCauseInstanceOf(LedgerException.class);
    }

    private Receipt receiptFrom(CertifiedHeader shown, Period period, SealedHeaders headers) {
        var writer = new FrameWriter(
                genesis,
                epoch -> EpochEdit.of(
                        lineage.upTo(epoch).newest().roster(),
                        lineage.endOf(epoch).orElseThrow()),
                0);
        var receipt = new Receipt(new Inclusion(PAYMENT, shown.header().position(), Outcome.DONE, List.of()), shown);
        try (var node = new FalseNode(asked -> {
                    var frames = new Encoder();
                    Response answer = asked.request() instanceof Request.FetchReceipt
                            ? new Response.Receipted(receipt)
                            : answerOn(period, headers);
                    writer.write(asked.tag(), answer, frames);
                    return frames.toBytes();
                });
                var client = new LedgerClient(
                        genesis.hash(), List.of(Address.parse(node.listen()).resolve()))) {
            client.verifier().learn(genesis);
            lineage.changes().forEach(client.verifier()::learn);
            return client.nodes().getFirst().receipt(PAYMENT).join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Hash endEpoch(long height, long millis, Hash action, int nextVersion) {
        long epoch = lineage.id().number();
        var next = new Roster(epoch + 1, nextVersion, SEATS);
        CertifiedHeader end = block(epoch, height, millis, Hash.ZERO, action, Optional.of(next.hash()));
        lineage = lineage.then(List.of(new EpochChange(end, next)));
        return end.header().hash(genesis.hash());
    }

    private CertifiedHeader block(long epoch, long height, long millis, Hash previous) {
        return block(epoch, height, millis, previous, PAYMENT, Optional.empty());
    }

    private CertifiedHeader block(
            long epoch, long height, long millis, Hash previous, Hash action, Optional<Hash> next) {
        Hash none = Hash.ZERO;
        var header = new BlockHeader(
                height, epoch, 0, height, 1, millis, previous, Outcome.DONE.leafHash(action), none, none, none, next);
        return certified(header);
    }

    private CertifiedHeader certified(BlockHeader header) {
        Hash message = lineage.committee(header.epoch()).orElseThrow().shareMessage(header);
        return new CertifiedHeader(header, new Certificate(BitSet.valueOf(new byte[] {1}), BLOCK_KEY.sign(message)));
    }
}
