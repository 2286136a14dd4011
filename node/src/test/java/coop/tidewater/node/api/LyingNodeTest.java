package coop.tidewater.node.api;

import static coop.tidewater.node.api.ScriptedNode.failureOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.EvidenceFile;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.node.api.read.Reads;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client library against a node that lies. It is here because lies worth telling are made from a real ledger's proofs. */
@Timeout(120)
class LyingNodeTest {
    private static final Patience BRISK = new Patience(Duration.ofMillis(100), Duration.ofMinutes(1));
    private static final Query<Account> PAYEE = new Query.OfAccount(1);

    private final Transport transport = new Transport(1);
    private final Liar liar = new Liar();
    private ScriptedNode node;
    private Action paid;
    private Receipt receipt;
    private Answer beforePayment;

    @BeforeEach
    void start() throws IOException {
        node = new ScriptedNode();
        beforePayment = node.ledger.read(PAYEE);
        node.timeMillis = System.currentTimeMillis();
        paid = node.payment(0);
        receipt = node.order(List.of(paid, node.payment(2), node.payment(3))).receipt(0);
    }

    @AfterEach
    void stop() {
        transport.close();
        liar.close();
        node.close();
    }

    private <T> CompletableFuture<T> askLiar(Function<NodeClient, CompletableFuture<T>> ask) {
        NodeClient client = transport.connect(liar.address(), new Verifier(node.network));
        return ask.apply(client).whenComplete((_, _) -> client.close());
    }

    private void assertCaught(Response lie, Function<NodeClient, CompletableFuture<?>> ask) {
        liar.alwaysSays(node.ledger, lie);
        assertThat(failureOf(askLiar(client -> ask.apply(client))).code()).isEqualTo(Code.FORGED);
    }

    private LedgerClient liarFirst(Patience patience) {
        return new LedgerClient(node.network, List.of(liar.address(), node.api.address()), patience);
    }

    @Test
    void noChangedByteOfAReceiptOrAReadPasses() {
        var read = new Query.OfNewestPost(ScriptedNode.SQUARE);
        assertEveryByteCounts(new Response.Receipted(receipt), client -> client.submit(paid));
        assertEveryByteCounts(new Response.Value(node.ledger.read(read)), client -> client.read(read, 0));
    }

    @Test
    void aNodeThatRefusesEveryPassIsAskedForItsTimeOnce() {
        liar.alwaysSays(node.ledger, new Problem(Code.NO_PASS, ""));
        try (var client =
                new LedgerClient(node.network, List.of(liar.address()), BRISK.givingUpAfter(Duration.ofSeconds(20)))) {
            client.readAs(1, ScriptedNode.KEY);

            assertThat(failureOf(client.read(PAYEE)).code()).isEqualTo(Code.NO_PASS);
            assertThat(liar.asked).hasValueLessThan(10);
        }
    }

    @Test
    void theOneNodeThatTrustsAReaderOfBlocksIsAwaitedThoughAllOthersRefuse() {
        try (var slow = new Liar();
                var third = new Liar();
                var fourth = new Liar();
                var client = new LedgerClient(
                        node.network,
                        List.of(slow.address(), liar.address(), third.address(), fourth.address()),
                        BRISK)) {
            List.of(liar, third, fourth)
                    .forEach(other -> other.alwaysSays(node.ledger, new Problem(Code.FORBIDDEN, "")));
            slow.script = request -> {
                LockSupport.parkNanos(Duration.ofSeconds(4).toNanos());
                return Liar.frames(node.ledger, request.tag(), new Response.Blocks(node.ledger.blocks(1, 1, 1 << 20)));
            };

            assertThat(client.blocks(1).join()).hasSize(1);
            assertThat(List.of(liar, third, fourth)).allMatch(other -> other.asked.get() > 0);
        }
    }

    private void assertEveryByteCounts(Response truth, Function<NodeClient, CompletableFuture<?>> ask) {
        byte[] honest = Liar.frames(node.ledger, 0, truth);
        liar.script = _ -> honest;
        askLiar(client -> ask.apply(client)).join();
        var genesis = new Encoder();
        new Frame.Founding(node.ledger.genesis()).encode(genesis);
        for (int index = genesis.size() - 1; index < honest.length; index++) {
            byte[] changed = honest.clone();
            changed[index] ^= (byte) (1 << index % Byte.SIZE);
            liar.script = _ -> changed;
            failureOf(askLiar(client -> ask.apply(client)));
        }
    }

    @Test
    void aTrueAnswerToAnotherQuestionIsCaught() {
        assertCaught(new Response.Receipted(receipt), client -> client.submit(node.payment(0)));
        assertCaught(new Response.Receipted(receipt), client -> client.read(PAYEE, 0));
        assertCaught(new Response.Value(node.ledger.read(new Query.OfAccount(2))), client -> client.read(PAYEE, 0));
        assertCaught(new Response.Value(node.ledger.read(new Query.OfAccount(99))), client -> client.read(PAYEE, 0));
        assertCaught(new Response.Value(beforePayment), client -> client.read(PAYEE, 1));
        assertCaught(
                new Response.Closed(node.ledger.read(new Query.OfAccount(0))),
                client -> client.submit(node.payment(0)));
        assertCaught(new Response.Blocks(node.ledger.blocks(1, 1)), client -> client.blocks(2));
    }

    @Test
    void aBlockNeedsASupermajority() {
        BlockHeader header = receipt.block().header();
        assertCaught(
                new Response.Receipted(new Receipt(receipt.inclusion(), node.signed(header, 2))),
                client -> client.submit(paid));
        assertCaught(
                new Response.Value(new Answer(node.ledger.read(PAYEE).proof(), new Anchor(header, Optional.empty()))),
                client -> client.read(PAYEE, 0));
    }

    @Test
    void aRosterMustBeNamedByTheOneBeforeAndHasNoSayAfterItsEpoch() {
        node.admitAnotherSeat();
        EpochChange real = node.ledger.epochChanges(0, 1).getFirst();
        BlockHeader last = real.lastBlock().header();
        var late = new BlockHeader(
                last.height() + 1,
                0,
                last.round() + 1,
                last.position(),
                0,
                0,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                Optional.empty());
        var verifier = new Verifier(node.network);
        verifier.learn(node.ledger.genesis());

        var usurpers = new Roster(1, List.of(ScriptedNode.candidate(0).seat()));
        assertThatThrownBy(() -> verifier.learn(new EpochChange(real.lastBlock(), usurpers)))
                .isInstanceOf(LedgerException.class);
        assertThatThrownBy(() -> verifier.learn(new EpochChange(node.signed(last, 2), real.next())))
                .isInstanceOf(LedgerException.class);
        verifier.learn(real);
        assertThat(verifier.verified(node.signed(late, 4))).isEmpty();
    }

    @Test
    void aSpoiledCertificateOnAKnownBlockNeverEndsUpInAReceipt() {
        var verifier = new Verifier(node.network);
        transport.connect(node.api.address(), verifier).read(PAYEE, 0).join();
        liar.alwaysSays(
                node.ledger,
                new Response.Receipted(new Receipt(
                        receipt.inclusion(), node.signed(receipt.block().header(), 1))));

        assertThat(transport.connect(liar.address(), verifier).submit(paid).join())
                .isEqualTo(receipt);
    }

    @Test
    void aMemberWhoseNodeLiesIsServedByAnother() {
        List<Runnable> lies = List.of(
                () -> liar.script = _ -> new byte[0],
                () -> liar.script = _ -> new byte[] {99},
                () -> liar.alwaysSays(node.ledger, new Problem(Code.BAD_SIGNATURE, "")),
                () -> liar.alwaysSays(node.ledger, new Response.Closed(node.ledger.read(new Query.OfAccount(0)))));
        for (Runnable lie : lies) {
            lie.run();
            try (LedgerClient client = liarFirst(new Patience(Duration.ofSeconds(1), Duration.ofMinutes(1)))) {
                assertThat(client.submit(paid).join()).isEqualTo(receipt);
            }
        }
        assertThat(liar.asked).hasPositiveValue();
    }

    /** It waits for no timer, and does not take the answer for the last word. */
    @Test
    void aNodeThatSkippedTheReceiptSendsTheClientOnAtOnce() {
        liar.alwaysSays(node.ledger, Reads.SKIPPED);
        try (LedgerClient client = liarFirst(new Patience(Duration.ofHours(1), Duration.ofHours(1)))) {
            assertThat(client.submit(paid).join()).isEqualTo(receipt);
        }
        assertThat(liar.asked).hasValue(1);
    }

    @Test
    void aReadNeverGoesBehindAReceipt() {
        liar.script = request -> Liar.frames(
                node.ledger,
                request.tag(),
                request.request() instanceof Request.Submit
                        ? new Response.Receipted(receipt)
                        : new Response.Value(beforePayment));
        try (LedgerClient client = liarFirst(new Patience(Duration.ofMinutes(1), Duration.ofMinutes(1)))) {
            client.submit(paid).join();

            assertThat(client.read(PAYEE).join().position()).isEqualTo(3);
            assertThat(liar.asked).hasValue(2);
        }
    }

    @Test
    void noRefusalIsTakenForTheLastWordOnAnAction() {
        Action stranger = Action.sign(node.network, 0, SigningKey.generate(), 9, new Operation.Transfer(1, 1));
        var brief = new Patience(BRISK.askAnotherAfter(), Duration.ofMillis(100));
        for (Code lie : Code.values()) {
            liar.alwaysSays(node.ledger, new Problem(lie, ""));
            try (var client = new LedgerClient(node.network, List.of(liar.address()), brief)) {
                assertThat(failureOf(client.submit(paid)).code())
                        .as("after %s", lie)
                        .isEqualTo(Code.OUTCOME_UNKNOWN);
            }
        }
        liar.alwaysSays(node.ledger, new Problem(Code.WRONG_KEY, ""));
        try (LedgerClient client = liarFirst(new Patience(BRISK.askAnotherAfter(), Duration.ofHours(1)))) {
            LedgerException failure = failureOf(client.submit(stranger));
            assertThat(failure.code()).isEqualTo(Code.OUTCOME_UNKNOWN);
            assertThat(failure).cause().hasMessageContaining(Code.WRONG_KEY.title());
        }
        liar.script = _ -> new byte[0];
        try (LedgerClient client = liarFirst(new Patience(BRISK.askAnotherAfter(), Duration.ofSeconds(1)))) {
            assertThat(failureOf(client.submit(stranger)).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
        }
    }

    @Test
    void aNewDeviceIsNotShownAnOldAnswerAndSoSignsWithAFreeNumber() {
        liar.alwaysSays(node.ledger, new Response.Value(beforePayment));
        node.order(List.of(node.payment(1)));
        try (LedgerClient client = liarFirst(BRISK)) {
            assertThat(client.member(1, ScriptedNode.KEY).join().nextNumber()).isEqualTo(1);
        }
        try (var client = new LedgerClient(node.network, List.of(liar.address()))) {
            assertThat(failureOf(client.read(PAYEE))).hasMessageContaining(" s old");
            // It might as well be a network that stands still, or a wrong clock.
            assertThat(client.member(1, ScriptedNode.KEY).join().nextNumber()).isZero();
        }
    }

    @Test
    void aBlockTimeThatHasJumpedAheadStopsNobodyFromPaying() {
        node.timeMillis += Duration.ofDays(400).toMillis();
        node.order(List.of());
        try (var client = new LedgerClient(node.network, List.of(node.api.address()))) {
            Action action = client.member(4, ScriptedNode.KEY).join().sign(new Operation.Transfer(1, 1));
            assertThat(node.order(List.of(action)).size()).isOne();
        }
    }

    @Test
    void aNodeThatAcknowledgesAndStallsIsPassedByAndThenAvoided() {
        liar.script = request -> {
            var out = new Encoder();
            new Frame.Taken(request.tag()).encode(out);
            return out.toBytes();
        };
        try (LedgerClient client = liarFirst(Patience.STANDARD)) {
            assertThat(client.submit(paid).join()).isEqualTo(receipt);
            assertThat(client.submit(paid).join()).isEqualTo(receipt);
        }
        assertThat(liar.asked).hasValueLessThanOrEqualTo(1);
    }

    @Test
    void theProofThatANodeLiedCanBeExportedAndFramesNobodyElse() {
        Event forged = Event.create(
                node.network,
                EpochId.first(node.network),
                new Slot(2, 0, 0),
                List.of(),
                0,
                Payload.of(List.of(new Item(new byte[] {1}))),
                hash -> ScriptedNode.keysOf(2).nodeKey().sign(hash.bytes()));
        node.order(CheckedEvent.of(forged, node.ledger.committee()));
        byte[] file;
        try (var client = new LedgerClient(node.network, List.of(node.api.address()))) {
            file = client.evidenceFor(node.ledger.governance().convictions().getFirst())
                    .join()
                    .bytes();
        }

        assertThat(EvidenceFile.fromBytes(file).verify(node.network).id()).isEqualTo(2);
        file[file.length - 1] ^= 1;
        assertThatThrownBy(() -> EvidenceFile.fromBytes(file).verify(node.network))
                .isInstanceOf(UnprovedException.class);
    }

    /** The header's hash of the body leaves that signature out. */
    @Test
    void aBlockWithAFalseSignatureInItsEvidenceIsCaught() {
        Event misSigned = Event.create(
                node.network,
                EpochId.first(node.network),
                new Slot(2, 0, 0),
                List.of(),
                0,
                Payload.of(List.of(new Item(new byte[] {1}))),
                hash -> ScriptedNode.keysOf(1).nodeKey().sign(hash.bytes()));
        node.order(CheckedEvent.of(misSigned, node.ledger.committee()));

        assertCaught(new Response.Blocks(node.ledger.blocks(2, 1)), client -> client.blocks(2));
    }

    @Test
    void aReceiptFileVerifiesOfflineAcrossEpochsAndNoByteOfItCanChange() {
        node.admitAnotherSeat();
        Action later = node.payment(0);
        node.order(List.of(later));
        byte[] file;
        try (var client = new LedgerClient(node.network, List.of(node.api.address()))) {
            file = client.fileOf(later, client.submit(later).join()).bytes();
        }

        assertThat(ReceiptFile.fromBytes(file).verify(node.network).size()).isEqualTo(5);
        for (int index = 0; index < file.length; index += 3) {
            byte[] changed = file.clone();
            changed[index] ^= 1;
            assertThatThrownBy(() -> ReceiptFile.fromBytes(changed).verify(node.network))
                    .isInstanceOfAny(MalformedException.class, UnprovedException.class);
        }
    }
}
