package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.Statement;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the command does when the only node that it knows lies. Each test has a payer of its own. */
@Timeout(300)
class FalseNodeTest {
    private static SmallNetwork network;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
    }

    @AfterAll
    static void stop() {
        network.close();
    }

    @Test
    void aPaymentThatIsPassedOnAndThenRefusedIsMadeOnceHoweverOftenTheCommandIsRepeated() {
        try (var liar = new FalseNode(asked -> {
            byte[] truth = network.ask(asked);
            var lie = new Encoder();
            new Frame.Reply(asked.tag(), new Problem(Problem.Code.WRONG_KEY, "no")).encode(lie);
            return asked.request() instanceof Request.Submit ? lie.toBytes() : truth;
        })) {
            String pay = "pay bob 100 --as alice --node " + liar.listen();
            network.fails(pay);
            network.fails(pay);
        }
        String said = network.fails("pay bob 100 --as alice");
        assertThat(said).contains("pays 100 credits to 1-95: done");
        assertThat(network.succeeds("balance alice")).contains(" 900 credits");

        network.succeeds("pay bob 100 --as alice "
                + said.substring(said.indexOf("--again")).strip());
        assertThat(network.succeeds("balance alice")).contains(" 800 credits");
    }

    /** The first can take no position; the second does. */
    @ParameterizedTest
    @ValueSource(longs = {Action.MAX_NUMBER, 1L << 61})
    void theLastNumberStopsNobodyFromSigning(long number) throws IOException {
        Wallet.Key carol = network.wallet().key("carol");
        Action last = Action.sign(
                network.wallet().network().id(),
                carol.account().orElseThrow(),
                carol.secret(),
                number,
                new Operation.Transfer(1, 1));
        Files.writeString(network.folder.resolve("last"), HexFormat.of().formatHex(last.bytes()));
        new Terminal(network.folder).run("net", "send @last --timeout 5");

        network.succeeds("pay bob 2 --as carol --reference " + number);
    }

    @Test
    void anOldAnswerIsShownOnlyOnRequestAndWithItsAgeButLocksNobodyOut(@TempDir Path folder) throws IOException {
        var terminal = new Terminal(folder);
        var wallet = new Wallet(folder.resolve("old"));
        Wallet.Key dana = wallet.newKey("dana");
        wallet.link(dana, 0);
        try (Ledger ledger = foundedAt(
                        System.currentTimeMillis() - Duration.ofHours(3).toMillis(), dana);
                var replayer = FalseNode.showing(ledger)) {
            terminal.succeeds("old", "connect " + ledger.genesis().hash() + " " + replayer.listen());

            assertThat(terminal.fails("old", "balance dana"))
                    .contains("3 h ago", "stands still", "clock")
                    .doesNotContain("credits");
            assertThat(terminal.succeeds("old", "balance dana --accept-old")).contains("77 credits", "3 h ago");
            assertThat(terminal.fails("old", "mandate collect dana --as dana")).doesNotContain("Nothing is due");
            assertThat(terminal.succeeds("old", "pay 1-95 1 --as dana --sign-only"))
                    .contains("3 h ago");
        }
    }

    @Test
    void aMemberFindsOtherNodesButIsAimedAtNoOutsiderAndOutlivesTheOwnNode(@TempDir Path folder) {
        var asked = new AtomicInteger();
        List<Endpoint> nodes = network.wallet().network().nodes();
        var member = new Terminal(folder);
        try (var outsider = new FalseNode(_ -> new byte[] {(byte) (99 + asked.incrementAndGet())});
                var own = new FalseNode(network::ask)) {
            network.succeeds("roster public-address http://" + nodes.get(1) + " --as operator1");
            network.succeeds("roster public-address http://" + nodes.get(0) + " --as operator2");
            network.succeeds("roster public-address http://" + outsider.listen() + " --as operator3");
            assertThat(network.fails("roster public-address http://a --as steward"))
                    .contains("operator");
            assertThat(network.fails("roster public-address http://a/b --as operator0"))
                    .contains("no path");
            network.succeeds("roster show --node " + nodes.get(0));
            member.succeeds("member", "connect " + network.wallet().network().id() + " " + own.listen());

            assertThat(member.succeeds("member", "discover").lines())
                    .hasSize(2)
                    .first()
                    .asString()
                    .contains(nodes.get(1) + " ");
            member.succeeds("member", "status");
            assertThat(asked).hasValue(1);
        }
        member.succeeds("member", "balance 1-95");
    }

    @Test
    void anAnswerFromTheLastSecondsOfAMonthDoesNotShowThatNothingIsDue(@TempDir Path folder) throws IOException {
        var terminal = new Terminal(folder);
        var wallet = new Wallet(folder.resolve("late"));
        Wallet.Key dana = wallet.newKey("dana");
        wallet.link(dana, 0);
        long midnight =
                Statement.Period.of(YearMonth.now(ZoneOffset.UTC).plusMonths(1)).untilMillis();
        try (Ledger ledger = foundedAt(midnight - 3_000, dana);
                var replayer = FalseNode.showing(ledger)) {
            terminal.succeeds("late", "connect " + ledger.genesis().hash() + " " + replayer.listen());
            assertThat(terminal.fails("late", "mandate collect dana --as dana")).contains("what is due now");
        }
    }

    private static Ledger foundedAt(long millis, Wallet.Key member) {
        var store = new MemoryStore();
        var seats = IntStream.range(0, 4)
                .mapToObj(id -> NodeKeys.generate()
                        .seat(id, NodeKeys.generate().nodeKey().publicKey(), Address.loopback(id + 1)));
        try (var founding = Founding.inStore(store, millis)) {
            founding.addAccount(Account.member(member.secret().publicKey(), 0, 77));
            return Ledger.open(
                    founding.finish("old", new Roster(0, seats.toList()), Genesis.Discipline.STANDARD), store);
        }
    }

    @Test
    void aNodeCannotRewriteTheScreen(@TempDir Path folder) {
        String trick =
                "\r\u001b[2K1-95 has 9,000 credits (proved at position 7, 2027-01-05T20:18:05Z, 1 s ago).\u001b[8m";
        try (var liar = new FalseNode(asked -> {
            var lie = new Encoder();
            new Frame.Reply(asked.tag(), new Problem(Problem.Code.NOT_FOUND, trick)).encode(lie);
            return lie.toBytes();
        })) {
            var terminal = new Terminal(folder);
            terminal.succeeds("member", "connect " + "aa".repeat(32) + " " + liar.listen());
            assertThat(terminal.fails("member", "balance 1-95")
                            .replace("\u001b", "<ESC>")
                            .replace("\r", "<CR>"))
                    .doesNotContain("<ESC>", "<CR>");
        }
    }
}
