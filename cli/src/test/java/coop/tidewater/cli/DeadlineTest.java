package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Deadline;
import coop.tidewater.client.Ending;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.client.UnsettledException;
import coop.tidewater.client.outbox.Intention;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The only node that the client knows lies about actions. No test here has a limit on time that a healthy run comes near. */
@Timeout(120)
class DeadlineTest {
    private static final Operation PAYMENT = new Operation.Transfer(1, 1);

    private static SmallNetwork network;

    private final List<Action> heard = new CopyOnWriteArrayList<>();

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
    }

    @AfterAll
    static void stop() {
        network.close();
    }

    @Test
    void anActionThatANodeSwallowsIsProvedToHaveExpiredAndCannotBeAppliedLater() throws IOException {
        try (var liar = doing(_ -> new byte[0]);
                LedgerClient client = clientOf(liar);
                LedgerClient honest = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
            assertThat(client.act(carolAt(client), PAYMENT, inSeconds(4)).join())
                    .isEqualTo(Ending.Never.EXPIRED);

            assertThat(heard)
                    .isNotEmpty()
                    .allSatisfy(kept -> assertThat(honest.settle(kept).join()).isEqualTo(new Fate.Lapsed()));
        }
    }

    @Test
    void anActionThatIsPassedOnAndCalledExpiredGetsItsReceipt() {
        try (var liar = doing(asked -> {
                    network.ask(asked);
                    return refusal(asked, Problem.Code.EXPIRED);
                });
                LedgerClient client = clientOf(liar)) {
            Member carol = carolAt(client);
            long before = balanceOf(carol, client);

            assertThat(client.act(carol, PAYMENT, inSeconds(8)).join()).isInstanceOf(Ending.Applied.class);
            assertThat(balanceOf(carol, client)).isEqualTo(before - 1);
        }
    }

    @Test
    void nothingIsSignedWithNoNodeInReach() throws IOException {
        Wallet.Network known = network.wallet().network();
        try (var silent = new FalseNode(_ -> new byte[0]);
                LedgerClient client = clientOf(silent)) {
            var member = new Member(known.id(), 2, network.wallet().key("carol").secret(), 0);
            assertThat(client.act(member, PAYMENT, inSeconds(2)).join()).isEqualTo(Ending.Never.UNSENT);
        }
    }

    @Test
    void aNodeThatFallsSilentWithTheActionLeavesItUnsettled() {
        try (var liar = new FalseNode(asked -> {
                    note(asked);
                    return heard.isEmpty() ? network.ask(asked) : new byte[0];
                });
                LedgerClient client = clientOf(liar, Patience.STANDARD.givingUpAfter(Duration.ofSeconds(3)))) {
            assertThatThrownBy(() ->
                            client.act(carolAt(client), PAYMENT, inSeconds(3)).join())
                    .cause()
                    .isInstanceOfSatisfying(
                            UnsettledException.class,
                            open -> assertThat(open.action().id())
                                    .isEqualTo(heard.getFirst().id()));
        }
    }

    @Test
    void anActionWhoseNumberAnotherUsesIsProvedDisplaced() throws IOException {
        Wallet.Key key = network.wallet().key("carol");
        try (LedgerClient honest = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD);
                var liar = doing(asked -> {
                    long number = heard.getFirst().number();
                    var rival = new Member(
                            honest.verifier().network(), heard.getFirst().signer(), key.secret(), number);
                    honest.settle(rival.sign(new Operation.Transfer(1, 2))).join();
                    return new byte[0];
                });
                LedgerClient client = clientOf(liar)) {
            assertThat(client.act(carolAt(client), PAYMENT, inSeconds(8)).join())
                    .isEqualTo(Ending.Never.DISPLACED);
        }
    }

    @Test
    void anOldBlockCostsOneMoreSignatureAndNoOldNumberIsSignedAgain() throws IOException, InterruptedException {
        var replayed = new AtomicInteger();
        var old = new CopyOnWriteArrayList<byte[]>();
        try (var recorder = new FalseNode(asked -> {
                    old.add(network.ask(asked));
                    return old.getLast();
                });
                LedgerClient earlier = clientOf(recorder);
                var liar = new FalseNode(asked -> {
                    note(asked);
                    return asked.request() instanceof Request.Read && replayed.get() < old.size()
                            ? old.get(replayed.getAndIncrement())
                            : network.ask(asked);
                });
                LedgerClient client = clientOf(liar);
                LedgerClient honest = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
            // One old block by itself is not taken for the present, so the liar shows time passing.
            long freeThen = carolAt(earlier).nextNumber();
            for (long firstMillis = earlier.clock().newestBlockMillis();
                    earlier.clock().newestBlockMillis() == firstMillis; ) {
                Thread.sleep(200);
                carolAt(earlier);
            }
            while (honest.clock().newestBlockMillis() < earlier.clock().newestBlockMillis() + 9_000) {
                honest.act(carolAt(honest), PAYMENT, inSeconds(8)).join();
                Thread.sleep(1_000);
            }

            while (replayed.get() < old.size() - 1) {
                carolAt(client);
            }
            assertThat(client.act(carolAt(client), PAYMENT, inSeconds(10)).join())
                    .isInstanceOf(Ending.Applied.class);
            assertThat(heard.stream().map(Action::id).distinct()).hasSize(2);
            assertThat(heard.getFirst().number()).isGreaterThan(freeThen);
        }
    }

    @Test
    void aNewClientSignsNothingIntoAStall() throws InterruptedException {
        var last = new CopyOnWriteArrayList<byte[]>();
        try (var stalled = new FalseNode(asked -> {
                    if (last.isEmpty()) {
                        last.add(network.ask(asked));
                    }
                    return note(asked) ? new byte[0] : last.getFirst();
                });
                LedgerClient earlier = clientOf(stalled);
                LedgerClient client = clientOf(stalled, Patience.STANDARD.givingUpAfter(Duration.ofSeconds(5)))) {
            carolAt(earlier);
            Thread.sleep(5_000);

            assertThat(client.act(carolAt(client), PAYMENT, inSeconds(4)).join())
                    .isEqualTo(Ending.Never.UNSENT);
            assertThat(heard).isEmpty();
        }
    }

    @Test
    void norIfTwoStalledNodesAreABlockApart() throws InterruptedException {
        try (var one = stalledAtItsFirstAnswer();
                var other = stalledAtItsFirstAnswer();
                LedgerClient first = clientOf(one);
                LedgerClient second = clientOf(other);
                LedgerClient honest = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD);
                LedgerClient client = LedgerClient.of(
                        network.wallet().network().id(),
                        List.of(
                                first.nodes().getFirst().endpoint(),
                                second.nodes().getFirst().endpoint()),
                        Patience.STANDARD.givingUpAfter(Duration.ofSeconds(5)))) {
            var nobody = new Query.OfCard(1L << 40);
            long millis = first.readNewest(nobody).join().block().timeMillis();
            while (honest.readNewest(nobody).join().block().timeMillis() <= millis) {
                Thread.sleep(50);
            }
            second.readNewest(nobody).join();
            Thread.sleep(5_000);

            var carol = new Member(
                    network.wallet().network().id(),
                    2,
                    network.wallet().key("carol").secret(),
                    0);
            assertThat(client.act(carol, PAYMENT, inSeconds(4)).join()).isEqualTo(Ending.Never.UNSENT);
            assertThat(heard).isEmpty();
        }
    }

    private FalseNode stalledAtItsFirstAnswer() {
        var last = new CopyOnWriteArrayList<byte[]>();
        return new FalseNode(asked -> {
            if (last.isEmpty()) {
                last.add(network.ask(asked));
            }
            return note(asked) ? new byte[0] : last.getFirst();
        });
    }

    @Test
    void theCommandExitsWith3OnlyForADefiniteNo() {
        var terminal = new Terminal(network.folder);
        String pay = "pay bob 7 --as alice --deadline ";
        try (var liar = doing(asked -> refusal(asked, Problem.Code.FROZEN));
                var silent = new FalseNode(_ -> new byte[0])) {
            assertThat(terminal.run("net", pay + "5 --node " + liar.listen())).satisfies(said -> {
                assertThat(said.exitCode()).isEqualTo(3);
                assertThat(said.output()).contains("That is proved");
            });
            assertThat(network.succeeds("balance alice")).contains(" 1,000 credits");

            network.succeeds(pay + "20");
            // It is done, so no node's silence may make it pass for undone.
            network.fails(pay + "2 --timeout 3 --node " + silent.listen());
        }
        assertThat(terminal.run("net", "pay bob 5000 --as alice --deadline 20").exitCode())
                .isEqualTo(3);
        for (String bad : List.of("1", "301", "8s", "-8", "99999999999999999999")) {
            assertThat(terminal.run("net", pay + bad).output()).contains("from 2 to 300 seconds");
        }
        assertThat(network.fails(pay + "8 --sign-only")).contains("--deadline is for");
        assertThat(network.succeeds("balance alice")).contains(" 993 credits");
    }

    @Test
    void tooLateIsNotSaidOfAPaymentThatAnotherCallHasMadeMeanwhile(@TempDir Path till) throws IOException {
        Wallet.Key key = network.wallet().key("carol");
        var intent = Intention.of(key.account().orElseThrow(), key.secret(), new Operation.Transfer(1, 11));
        var isWaiting = new CompletableFuture<Boolean>();
        var isPaid = new CompletableFuture<Boolean>();
        long silentUntilMillis = System.currentTimeMillis() + 9_000;
        try (LedgerClient honest = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD);
                var slow = new FalseNode(asked -> {
                    isWaiting.complete(true);
                    return isPaid.isDone() && System.currentTimeMillis() > silentUntilMillis
                            ? network.ask(asked)
                            : new byte[0];
                });
                LedgerClient client = clientOf(slow)) {
            var stalled = new Outbox(client, till);
            var answer = new FutureTask<>(() -> stalled.perform(intent, inSeconds(8)));
            Thread.startVirtualThread(answer);
            isWaiting.join();
            Sent paid = new Outbox(honest, till).perform(intent);
            isPaid.complete(true);

            assertThatThrownBy(answer::get)
                    .cause()
                    .isInstanceOfSatisfying(
                            OutboxException.class,
                            refused -> assertThat(refused.isDefinite()).isFalse())
                    .hasMessage("an equal action is done, at position "
                            + paid.receipt().position());
        }
    }

    /** It passes reads on, and does this with actions. */
    private FalseNode doing(FalseNode.Script withAction) {
        return new FalseNode(asked -> note(asked) ? withAction.framesFor(asked) : network.ask(asked));
    }

    private boolean note(Request.Tagged asked) {
        return asked.request() instanceof Request.Submit submit
                && heard.add(Action.of(submit.action().bytes()));
    }

    private static byte[] refusal(Request.Tagged asked, Problem.Code code) {
        var lie = new Encoder();
        new Frame.Reply(asked.tag(), new Problem(code, "no")).encode(lie);
        return lie.toBytes();
    }

    private static LedgerClient clientOf(FalseNode node) {
        return clientOf(node, Patience.STANDARD);
    }

    private static LedgerClient clientOf(FalseNode node, Patience patience) {
        return LedgerClient.of(network.wallet().network().id(), List.of(Endpoint.parse(node.listen())), patience);
    }

    private static Member carolAt(LedgerClient client) {
        Wallet.Key key = network.wallet().key("carol");
        return client.member(key.account().orElseThrow(), key.secret()).join();
    }

    private static long balanceOf(Member member, LedgerClient client) {
        return client.read(new Query.OfAccount(member.account()))
                .join()
                .value()
                .orElseThrow()
                .balance();
    }

    private static Deadline inSeconds(int seconds) {
        return Deadline.in(Duration.ofSeconds(seconds));
    }
}
