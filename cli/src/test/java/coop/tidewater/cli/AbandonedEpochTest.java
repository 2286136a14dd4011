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
import coop.tidewater.protocol.api.Problem;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

    private static final SealedHeaders NO_HEADERS = new SealedHeaders(0, new byte[0], List.of());

    /** In each block. They make the headers take several stripes. */
    private static final int BUNDLES = 500;

    private final Genesis genesis =
            new Genesis("old", new Roster(0, Version.FIRST, SEATS), 0, Genesis.Discipline.STANDARD, Hash.ZERO);
    private Lineage lineage = Lineage.of(genesis);
    private final Hash restart;
    private final List<CertifiedHeader> trueBlocks;
    private final Period sealed;

    AbandonedEpochTest() {
        restart = endEpoch(10, 100, Hash.ZERO, Ruling.restart(10).id(), Version.FIRST);
        List<BlockHeader> ofEpoch1 =
                withFollowers(block(1, 11, RESUMED_MILLIS, restart).header(), 19);
        Hash end = endEpoch(20, 2_000, ofEpoch1.getLast().hash(genesis.hash()), Hash.ZERO, Version.FIRST);
        endEpoch(30, 3_000, Hash.ZERO, Hash.ZERO, Version.SECOND);
        endEpoch(40, 4_000, Hash.ZERO, Hash.ZERO, Version.THIRD);
        trueBlocks = Stream.of(
                        ofEpoch1,
                        List.of(lineage.endOf(1).orElseThrow().lastBlock().header()),
                        withFollowers(block(2, 21, 2_000, end).header(), 10 + BLOCKS))
                .flatMap(List::stream)
                .map(this::certified)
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
        assertIsRefused(block(1, 15, 200, Hash.ZERO), new Period(SPAN), NO_HEADERS);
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

        assertThat(receiptFrom(shown, this::twoAfter).block()).isEqualTo(shown);
    }

    @Test
    void theirHashesMayLeadToASealedPeriodToo() {
        CertifiedHeader shown = trueBlocks.get(10);
        List<CertifiedHeader> later = withFollowers(trueBlocks.get(12).header(), 22 + BLOCKS).stream()
                .map(this::certified)
                .toList();
        var claim = new Hold.Claim(Hash.of(coded(later).contents()), 7, 0, Ranges.NONE, false);
        Response ofLater =
                answerOn(new Period(SPAN).with(new Period.Seal(claim, 4, 45, Ranges.NONE, Ranges.NONE)), coded(later));

        assertThat(receiptFrom(shown, height -> height < 23 ? twoAfter(height) : ofLater)
                        .block())
                .isEqualTo(shown);
    }

    @Test
    void butNoAbandonedOneIsThen() {
        CertifiedHeader abandoned = block(1, 15, 200, Hash.ZERO);

        assertIsRefused(abandoned, new Period(SPAN).givenUp(), NO_HEADERS);
        assertIsRefused(abandoned, new Period(Period.Span.at(SPAN.through())), NO_HEADERS);
        assertIsRefused(abandoned, this::twoAfter);
        assertIsRefused(abandoned, _ -> new Response.Headers(List.of()));
    }

    @Test
    void norWithFollowersThatAreMadeUp() {
        CertifiedHeader abandoned = block(1, 19, 200, Hash.ZERO);
        BlockHeader trueEnd = trueBlocks.get(9).header();
        CertifiedHeader end =
                block(1, 20, 2_000, abandoned.header().hash(genesis.hash()), Hash.ZERO, trueEnd.nextRoster());
        List<BlockHeader> endless = withFollowers(abandoned.header(), 2_000);
        var asked = new AtomicInteger();

        assertIsRefused(abandoned, _ -> new Response.Headers(List.of(end.header())));
        assertIsRefused(abandoned, _ -> new Response.Headers(List.of(endless.get(asked.incrementAndGet()))));
        assertThat(asked).hasValue(256);
    }

    /** A limit in the guarantees: nothing links it to the chain any more, so it might be the abandoned one. */
    @Test
    void aTrueOneIsRefusedTooIfALaterBlockWasLostUnsealed() {
        CertifiedHeader shown = trueBlocks.getFirst();
        var lost = new Problem(Problem.Code.ARCHIVED, "it lacks block 14");

        assertIsRefused(shown, height -> height < 13 ? twoAfter(height) : lost);
    }

    private Response twoAfter(long height) {
        return new Response.Headers(trueBlocks.stream()
                .map(CertifiedHeader::header)
                .filter(header -> header.height() > height)
                .limit(2)
                .toList());
    }

    private List<BlockHeader> withFollowers(BlockHeader first, long lastHeight) {
        return Stream.iterate(
                        first,
                        header -> header.height() <= lastHeight,
                        before -> header(
                                before.epoch(),
                                before.height() + 1,
                                before.timeMillis(),
                                before.hash(genesis.hash()),
                                PAYMENT,
                                Optional.empty()))
                .toList();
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
        assertIsRefused(shown, _ -> answerOn(period, headers));
    }

    private void assertIsRefused(CertifiedHeader shown, LongFunction<Response> around) {
        assertThatThrownBy(() -> receiptFrom(shown, around)).hasCauseInstanceOf(LedgerException.class);
    }

    private Receipt receiptFrom(CertifiedHeader shown, Period period, SealedHeaders headers) {
        return receiptFrom(shown, _ -> answerOn(period, headers));
    }

    private Receipt receiptFrom(CertifiedHeader shown, LongFunction<Response> around) {
        var writer = new FrameWriter(
                genesis,
                epoch -> EpochEdit.of(
                        lineage.upTo(epoch).newest().roster(),
                        lineage.endOf(epoch).orElseThrow()),
                0);
        var receipt = new Receipt(new Inclusion(PAYMENT, shown.header().position(), Outcome.DONE, List.of()), shown);
        try (var node = new FalseNode(asked -> {
                    var frames = new Encoder();
                    Response answer = asked.request() instanceof Request.HeadersAround(long height)
                            ? around.apply(height)
                            : new Response.Receipted(receipt);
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

    private Hash endEpoch(long height, long millis, Hash previous, Hash action, int nextVersion) {
        long epoch = lineage.id().number();
        var next = new Roster(epoch + 1, nextVersion, SEATS);
        CertifiedHeader end = block(epoch, height, millis, previous, action, Optional.of(next.hash()));
        lineage = lineage.then(List.of(new EpochChange(end, next)));
        return end.header().hash(genesis.hash());
    }

    private CertifiedHeader block(long epoch, long height, long millis, Hash previous) {
        return block(epoch, height, millis, previous, PAYMENT, Optional.empty());
    }

    private CertifiedHeader block(
            long epoch, long height, long millis, Hash previous, Hash action, Optional<Hash> next) {
        return certified(header(epoch, height, millis, previous, action, next));
    }

    private static BlockHeader header(
            long epoch, long height, long millis, Hash previous, Hash action, Optional<Hash> next) {
        Hash none = Hash.ZERO;
        return new BlockHeader(
                height, epoch, 0, height, 1, millis, previous, Outcome.DONE.leafHash(action), none, none, none, next);
    }

    private CertifiedHeader certified(BlockHeader header) {
        Hash message = lineage.committee(header.epoch()).orElseThrow().shareMessage(header);
        return new CertifiedHeader(header, new Certificate(BitSet.valueOf(new byte[] {1}), BLOCK_KEY.sign(message)));
    }
}
