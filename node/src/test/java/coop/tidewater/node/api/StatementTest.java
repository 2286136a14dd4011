package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Reading;
import coop.tidewater.client.Statement;
import coop.tidewater.client.StatementProof;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.node.api.read.Lookups;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.statement.StatementLine.Flow;
import coop.tidewater.protocol.wire.Encoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The Java library's statements and old outcomes, from a real ledger, and against a node that lies. */
@Timeout(120)
class StatementTest {
    private static final long ALICE = 2;
    private static final long BOB = 3;
    private static final long DAY_MILLIS = 86_400_000;

    private final ScriptedNode node = new ScriptedNode();
    private final Liar liar = new Liar();
    private final long today = System.currentTimeMillis();

    StatementTest() throws IOException {}

    @AfterEach
    void close() {
        liar.close();
        node.close();
    }

    /** On each of the three days before today Alice pays Bob 10, fails to pay more than she has, and is paid 1 by a run. */
    private List<Action> threeDays() {
        var refused = new ArrayList<Action>();
        for (int daysAgo = 3; daysAgo > 0; daysAgo--) {
            node.timeMillis = today - daysAgo * DAY_MILLIS;
            refused.add(node.sign(ALICE, new Operation.Transfer(BOB, 2 * ScriptedNode.BALANCE)));
            var run = new PaymentRun("wages " + daysAgo, List.of(new Operation.Transfer(ALICE, 1)));
            node.order(List.of(
                    node.sign(ALICE, new Operation.Transfer(BOB, 10, "rent")),
                    refused.getLast(),
                    node.sign(BOB, run.batch(0))));
        }
        node.timeMillis = today;
        node.order(List.of());
        return refused;
    }

    private LedgerClient clientOf(InetSocketAddress... nodes) {
        return new LedgerClient(
                node.network, List.of(nodes), new Patience(Duration.ofSeconds(20), Duration.ofSeconds(20)));
    }

    private static List<StatementLine> linesOf(Statement statement) {
        var lines = new ArrayList<StatementLine>();
        statement.read(entry -> lines.add(entry.line()));
        return lines;
    }

    @Test
    void aPeriodHasItsOwnLinesBetweenItsOwnBalances() {
        threeDays();
        try (LedgerClient client = clientOf(node.api.address())) {
            var statement =
                    Statement.of(client, ALICE, new Statement.Period(today - 2 * DAY_MILLIS, today - DAY_MILLIS));
            var entries = new ArrayList<Statement.Entry>();

            assertThat(statement.read(entries::add)).isEqualTo(ScriptedNode.BALANCE - 9);
            assertThat(statement.closingBalance()).isEqualTo(ScriptedNode.BALANCE - 18);
            long time = today - 2 * DAY_MILLIS;
            assertThat(entries.stream().map(Statement.Entry::line))
                    .containsExactly(
                            new StatementLine(8, time, -1, Verdict.DONE, Flow.RECEIVED, BOB, 1, "wages 2"),
                            new StatementLine(
                                    6,
                                    time,
                                    2,
                                    Verdict.INSUFFICIENT_FUNDS,
                                    Flow.UNMOVED,
                                    BOB,
                                    2 * ScriptedNode.BALANCE,
                                    ""),
                            new StatementLine(5, time, 3, Verdict.DONE, Flow.PAID, BOB, 10, "rent"));
            assertThat(entries.getLast().balance()).isEqualTo(ScriptedNode.BALANCE - 19);

            var quiet = Statement.of(client, 7, Statement.Period.ALL);
            assertThat(quiet.read(entries::add))
                    .isEqualTo(quiet.closingBalance())
                    .isEqualTo(ScriptedNode.BALANCE);
        }
    }

    /** Block time never falls, so once clocks have been fast, today's payments are dated later. */
    @Test
    void aPeriodIsNotCalledCompleteIfItsPaymentsMayBeDatedLater() {
        threeDays();
        node.timeMillis = today + 400 * DAY_MILLIS;
        node.order(List.of(node.sign(ALICE, new Operation.Transfer(BOB, 777))));
        try (LedgerClient client = clientOf(node.api.address())) {
            for (long until : List.of(today + 30 * DAY_MILLIS, today - 1000)) {
                assertThatThrownBy(() -> Statement.of(client, ALICE, new Statement.Period(0, until)))
                        .hasMessageContaining("ahead of this device's clock");
            }
            assertThat(linesOf(Statement.of(client, ALICE, new Statement.Period(today, Long.MAX_VALUE))))
                    .as("a period without an end")
                    .map(StatementLine::change)
                    .containsExactly(-777L);
            assertThat(linesOf(Statement.of(client, ALICE, new Statement.Period(0, today - DAY_MILLIS))))
                    .as("a period that a rightly dated line follows")
                    .hasSize(6);
            assertThat(linesOf(Statement.of(client, 7, new Statement.Period(0, today - 1000))))
                    .as("a period that no line follows")
                    .isEmpty();
        }
    }

    @Test
    void statementsUpToNowThatFollowEachOtherHaveEachLineOnce() throws Exception {
        node.timeMillis = today - 100;
        node.order(List.of());
        try (LedgerClient client = clientOf(node.api.address())) {
            Statement first = Statement.of(client, ALICE, Statement.Period.ALL);
            node.order(List.of(node.sign(ALICE, new Operation.Transfer(BOB, 1))));
            var asking = new FutureTask<>(() -> Statement.of(
                    client, ALICE, new Statement.Period(first.period().untilMillis(), Long.MAX_VALUE)));
            Thread.startVirtualThread(asking);
            while (client.position() == 0) {
                Thread.sleep(5);
            }
            node.order(List.of(node.sign(ALICE, new Operation.Transfer(BOB, 2))));
            node.timeMillis++;
            node.order(List.of());
            Statement second = asking.get();

            assertThat(linesOf(first)).isEmpty();
            assertThat(linesOf(second)).map(StatementLine::amount).containsExactly(2L, 1L);
            assertThat(List.of(first, second)).allMatch(Statement::isFinal);
        }
    }

    @Test
    void whileTimeStandsStillAStatementHasAllLinesSoFarAndIsNotCalledFinal() {
        node.timeMillis = today;
        node.order(List.of(node.sign(ALICE, new Operation.Transfer(BOB, 1))));
        try (LedgerClient client = clientOf(node.api.address())) {
            var file = new ByteArrayOutputStream();
            assertThat(linesOf(StatementProof.saving(client, ALICE, Statement.Period.ALL, file)))
                    .hasSize(1);

            assertThat(StatementProof.verify(file.toByteArray(), node.network)
                            .statement()
                            .isFinal())
                    .isFalse();
        }
    }

    @Test
    void theProofOfAStatementOrOfAUsedNumberRaisesThePosition() {
        node.timeMillis = today - 200;
        node.order(List.of());
        try (LedgerClient client = clientOf(node.api.address())) {
            Reading<Account> old = client.readNewest(new Query.OfAccount(ALICE)).join();
            Action used = node.sign(ALICE, new Operation.Transfer(BOB, 1));
            node.timeMillis = today - 100;
            node.order(List.of(used));

            Statement.of(client, ALICE, new Statement.Period(0, today - 150), old);
            long afterTheStatement = client.position();
            Action next = node.sign(ALICE, new Operation.Transfer(BOB, 2));
            node.order(List.of(next));
            ScriptedNode.failureOf(client.submit(
                    Action.sign(node.network, ALICE, ScriptedNode.KEY, next.number(), new Operation.Transfer(BOB, 3))));

            assertThat(List.of(afterTheStatement, client.position())).containsExactly(1L, 2L);
        }
    }

    @Test
    void aLongStatementComesInPages() {
        var run = new PaymentRun("wages", Collections.nCopies(20_000, new Operation.Transfer(ALICE, 1)));
        node.timeMillis = today;
        node.order(IntStream.range(0, run.id().batches())
                .mapToObj(batch -> node.sign(BOB, run.batch(batch)))
                .toList());
        try (LedgerClient client = clientOf(node.api.address())) {
            assertThat(linesOf(Statement.of(client, ALICE, Statement.Period.ALL)))
                    .hasSize(20_000);
            assertThat(linesOf(Statement.of(client, BOB, Statement.Period.ALL)))
                    .hasSize(20_000 + run.id().batches());
        }
    }

    @Test
    void aNodeThatOmitsAltersOrReordersOneLineIsPassedOver() {
        threeDays();
        List<Consumer<List<StatementLine>>> lies = List.of(
                lines -> lines.remove(4),
                List::removeFirst,
                List::removeLast,
                List::clear,
                lines -> lines.set(3, with(lines.get(3), lines.get(3).position(), 9)),
                lines -> {
                    StatementLine rent = lines.get(3);
                    StatementLine refused = lines.get(4);
                    lines.set(3, with(refused, rent.position(), refused.amount()));
                    lines.set(4, with(rent, refused.position(), rent.amount()));
                });
        for (Consumer<List<StatementLine>> lie : lies) {
            var told = new AtomicInteger();
            lieAbout(truth -> {
                if (!(truth instanceof Response.Lines(LinePage page))) {
                    return truth;
                }
                var lines = new ArrayList<StatementLine>();
                page.walk(lines::add);
                lie.accept(lines);
                told.incrementAndGet();
                return new Response.Lines(pageOf(lines));
            });
            try (LedgerClient client = clientOf(liar.address(), node.api.address())) {
                assertThat(linesOf(Statement.of(client, ALICE, Statement.Period.ALL)).stream()
                                .map(StatementLine::position))
                        .containsExactly(12L, 10L, 9L, 8L, 6L, 5L, 4L, 2L, 1L);
                assertThat(told).hasValue(1);
            }
        }
    }

    @Test
    void aProofFromBeforeThePeriodsEndCannotShortenIt() {
        var query = new Query.OfAccount(ALICE);
        var early = new Response.Value(node.ledger.read(query));
        threeDays();
        liar.script = asked -> Liar.frames(
                node.ledger,
                asked.tag(),
                asked.request() instanceof Request.AccountSince ? early : truthAbout(asked.request()));
        try (LedgerClient client = clientOf(liar.address(), node.api.address())) {
            assertThat(linesOf(Statement.of(client, ALICE, new Statement.Period(0, today - DAY_MILLIS))))
                    .hasSize(6);
        }
    }

    @Test
    void anActionsBytesAloneGiveItsFate() {
        Action bounced = threeDays().getFirst();
        Action rival =
                Action.sign(node.network, ALICE, ScriptedNode.KEY, bounced.number(), new Operation.Transfer(BOB, 1));
        Action expired =
                Action.sign(node.network, ALICE, ScriptedNode.KEY, 99, today - 1, new Operation.Transfer(BOB, 1));
        try (LedgerClient client = clientOf(node.api.address())) {
            assertThat(Fate.of(client, bounced))
                    .isEqualTo(
                            new Fate.Applied(node.ledger.receipt(bounced.id()).orElseThrow()));
            assertThat(((Fate.Displaced) Fate.of(client, rival)).rival()).isEqualTo(bounced);
            assertThat(Fate.of(client, expired)).isEqualTo(new Fate.Lapsed());
            assertThat(Fate.of(client, node.payment(ALICE))).isInstanceOf(Fate.Open.class);
        }
    }

    @Test
    void aNodeThatDeniesAnActionCannotHideItFromTheStatement() {
        Action bounced = threeDays().getFirst();
        liar.script = asked -> Liar.frames(
                node.ledger,
                asked.tag(),
                asked.request() instanceof Request.EntryOf
                        ? new Problem(Problem.Code.NOT_FOUND, "no")
                        : truthAbout(asked.request()));
        try (LedgerClient client = clientOf(liar.address())) {
            assertThat(((Fate.Applied) Fate.of(client, bounced)).receipt().position())
                    .isEqualTo(2);
        }
    }

    @Test
    void anEntryMustBeTheOneThatWasAskedFor() {
        threeDays();
        liar.alwaysSays(node.ledger, truthAbout(new Request.EntryAt(1)));
        try (LedgerClient client = clientOf(liar.address(), node.api.address())) {
            assertThat(client.entryAt(2).join().receipt().position()).isEqualTo(2);
        }
        try (LedgerClient client = clientOf(liar.address(), node.api.address())) {
            assertThat(client.entryOf(ALICE, 0).join().receipt().position()).isEqualTo(2);
        }
    }

    private void lieAbout(UnaryOperator<Response> twist) {
        liar.script = asked -> Liar.frames(node.ledger, asked.tag(), twist.apply(truthAbout(asked.request())));
    }

    private Response truthAbout(Request request) {
        return request instanceof Request.Read read
                ? new Response.Value(node.ledger.read(read.query()))
                : new Lookups(node.ledger, ArchiveSource.NONE, System::nanoTime).answer((Request.Lookup) request);
    }

    private static StatementLine with(StatementLine line, long position, long amount) {
        return new StatementLine(
                position,
                line.timeMillis(),
                line.number(),
                line.verdict(),
                line.flow(),
                line.counterparty(),
                amount,
                line.reference());
    }

    private static LinePage pageOf(List<StatementLine> lines) {
        var encoded = new Encoder();
        LineChain chain = LineChain.EMPTY;
        for (StatementLine line : lines) {
            chain = chain.extend(line, encoded);
        }
        return new LinePage(LineChain.EMPTY, encoded.toBytes());
    }
}
