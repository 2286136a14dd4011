package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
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
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.EpochEdit;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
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

    private final Genesis genesis =
            new Genesis("old", new Roster(0, Version.FIRST, SEATS), 0, Genesis.Discipline.STANDARD, Hash.ZERO);
    private Lineage lineage = Lineage.of(genesis);
    private final Hash restart;

    AbandonedEpochTest() {
        restart = endEpoch(10, 100, Ruling.restart(10).id(), Version.FIRST);
        endEpoch(20, 2_000, Hash.ZERO, Version.FIRST);
        endEpoch(30, 3_000, Hash.ZERO, Version.SECOND);
        endEpoch(40, 4_000, Hash.ZERO, Version.THIRD);
    }

    @Test
    void anAbandonedReceiptIsNotBelieved() {
        assertIsRefused(block(1, 15, 200, Hash.ZERO), block(1, 11, RESUMED_MILLIS, restart));
    }

    @Test
    void norBesideTheAbandonedEpochsFirstBlock() {
        assertIsRefused(block(1, 15, 200, Hash.ZERO), block(1, 11, 150, Hash.ZERO));
    }

    @Test
    void norIsOneOfTheEpochAfterIt() {
        assertIsRefused(block(2, 25, 300, Hash.ZERO), block(1, 11, RESUMED_MILLIS, restart));
    }

    @Test
    void theTrueOnesAre() {
        CertifiedHeader first = block(1, 11, RESUMED_MILLIS, restart);

        assertThat(List.of(
                        block(0, 5, 50, Hash.ZERO),
                        first,
                        block(1, 15, RESUMED_MILLIS, Hash.ZERO),
                        block(2, 25, 2_000, Hash.ZERO)))
                .allMatch(shown -> receiptFrom(shown, first).block().equals(shown));
    }

    @Test
    @ExpectedToFail(
            value = "known-6: two rescues under version 1 from the very same block made the same restart",
            withExceptions = AssertionError.class)
    void norIsOneThatFollowedTheSameRestart() {
        assertIsRefused(block(1, 15, 200, Hash.ZERO), block(1, 11, 150, restart));
    }

    private void assertIsRefused(CertifiedHeader shown, CertifiedHeader shownAsFirst) {
        assertThatThrownBy(() -> receiptFrom(shown, shownAsFirst)).hasCauseInstanceOf(LedgerException.class);
    }

    private Receipt receiptFrom(CertifiedHeader shown, CertifiedHeader shownAsFirst) {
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
                            : new Response.Earlier(Anchor.of(shownAsFirst));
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
        Hash message = lineage.committee(epoch).orElseThrow().shareMessage(header);
        return new CertifiedHeader(header, new Certificate(BitSet.valueOf(new byte[] {1}), BLOCK_KEY.sign(message)));
    }
}
