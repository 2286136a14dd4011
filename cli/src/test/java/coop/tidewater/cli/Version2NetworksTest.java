package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.demo.LocalUpgrade;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.node.Node;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

/** Networks that version 2 left at any moment run on, and reach the newest version. migrate/fixtures/README.md says what each holds. */
@Tag("long")
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Version2NetworksTest {
    private static final PackedFolders FIXTURES = new PackedFolders("version-2.tar.xz");

    /** The nodes that are seated at every moment. */
    private static final int SEATED = 4;

    /** Whatever the date, the nodes' clocks are past all that the fixtures hold, and ahead of the members'. */
    private static final Instant AFTERWARDS = Instant.parse("2027-01-20T12:00:00Z");

    enum Moment {
        STOPPED,
        UNSENT,
        KILLED,
        SHARDS_ONLY,
        RECODING,
        LATE_DISK,
        HALTED,
        MOVED
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final Deque<AutoCloseable> running = new ArrayDeque<>();
    private Wallet wallet;

    @AfterEach
    void stop() throws Exception {
        while (!running.isEmpty()) {
            running.pop().close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyReceiptIsStillThereAndTheNetworkGoesOnInTheNewestVersion(Moment moment) throws Exception {
        unpack(moment);
        List<ReceiptFile> given = savedReceipts();
        resume();

        assertThat(commons("roster show")).contains("under version " + Version.newest());
        assertThat(given).hasSizeGreaterThanOrEqualTo(38);
        try (LedgerClient client =
                wallet.clientOf(wallet.network(), Patience.STANDARD.givingUpAfter(Duration.ofMinutes(1)))) {
            for (ReceiptFile receipt : given) {
                // From that moment on, the first actions are older than a node finds by their ids.
                if (moment.compareTo(Moment.SHARDS_ONLY) < 0 || moment == Moment.MOVED) {
                    assertThat(client.submit((Action) receipt.transaction())
                                    .join()
                                    .inclusion())
                            .isEqualTo(receipt.receipt().inclusion());
                }
                assertThat(Fate.of(client, (Action) receipt.transaction()))
                        .isInstanceOfSatisfying(
                                Fate.Applied.class,
                                found -> assertThat(found.receipt().inclusion())
                                        .isEqualTo(receipt.receipt().inclusion()));
            }
        }
        commons("pay carol 3 --reference Afterwards --as alice");
        stop();
        assertThat(commons("audit @net/node0/node.conf")).contains("Nothing differs");
    }

    @ParameterizedTest
    @EnumSource(names = {"STOPPED", "KILLED", "MOVED"})
    void anAuditRunsAllOfVersion2sBlocksAgainToTheSameRoots(Moment moment) throws IOException {
        unpack(moment);

        assertThat(commons("audit @net/node0/node.conf"))
                .contains("Nothing differs")
                .doesNotContain("Only");
    }

    @ParameterizedTest
    @EnumSource(names = {"STOPPED", "SHARDS_ONLY"})
    void membersFindAllThatTheyHadAndRepeatNothing(Moment moment) throws Exception {
        unpack(moment);
        resume();

        assertThat(commons("statement dana"))
                .contains("200.50", "Sealed and kept", "(sealed)")
                .doesNotContain("Regretted");
        assertThat(commons("account dana")).contains("-8.50 EUR", "100.00 EUR", "Rent");
        assertThat(commons("claim list alice")).contains("No. 7", "15.00 EUR", "5.00 EUR");
        assertThat(commons("space read 0 --count 20")).contains("The beans are up");
        assertThat(commons("space read 2 --as bob")).contains("For the board alone");
        assertThat(commons("record get 2 safe --as bob")).contains("Left, then right");
        assertThat(commons("record list 0 hall/ --as alice")).contains("Choir");
        assertThat(commons("poll show 1 1")).contains("A new roof?");
        assertThat(commons("verify @net/roof.tally")).contains("A new roof?");
        commons("verify @net/alice.csv");
        commons("mirror --coop 0 --once --as operator0");
        assertThat(refused("pay @net/may.csv --run wages --as alice")).containsIgnoringCase("already");
    }

    /** It has expired, which a private node proves only for a pass, and the device's clock is days behind the ledger's. */
    @Test
    void whatTheOutboxHeldIsPaidOnce() throws Exception {
        unpack(Moment.UNSENT);
        resume();

        commons("pay carol 7 --reference Unsent --as bob");
        assertThat(refused("pay carol 7 --reference Unsent --as bob")).contains("--again");
        assertThat(commons("statement bob")).containsOnlyOnce("Unsent");
    }

    /** Every node had halted on the record of a co-op whose last account had left, and did so again at each start. */
    @Test
    void upTakesAHaltedNetworkOnAndToTheNewestVersionByItself() throws Exception {
        unpack(Moment.HALTED);
        int port = Terminal.freePorts(SEATED + 1).api().getFirst().port();
        Process up = UpProcess.start(wallet.path(), port, "--private", "--days-ahead=" + daysAhead());
        try {
            assertThat(commons("roster show")).contains("under version " + Version.newest(), "to issue");
            commons("status --coop 4");
        } finally {
            UpProcess.stop(up);
        }
    }

    @Test
    void whatALateDiskHeldIsStillListed() throws IOException {
        unpack(Moment.LATE_DISK);

        try (Stream<Path> files = Files.list(wallet.path().resolve("node3/data"))) {
            Path kept = files.filter(file -> file.getFileName().toString().startsWith("given-up-"))
                    .findFirst()
                    .orElseThrow();

            assertThat(commons("rescue given-up " + kept)).contains("77.00 EUR");
        }
    }

    private void unpack(Moment moment) throws IOException {
        wallet = new Wallet(FIXTURES.unpack(moment, folder.resolve("net")));
    }

    private List<ReceiptFile> savedReceipts() throws IOException {
        var receipts = new ArrayList<ReceiptFile>();
        try (Stream<Path> files = Files.list(wallet.path().resolve("receipts"))) {
            for (Path file : files.sorted().toList()) {
                receipts.add(ReceiptFile.fromBytes(Files.readAllBytes(file)));
            }
        }
        return receipts;
    }

    private void resume() throws Exception {
        var demo = new DemoNetwork(wallet, Duration.ofDays(daysAhead()), true);
        Genesis genesis = demo.genesis().orElseThrow();
        var nodes = new ArrayList<Node>();
        for (NodeFolder node :
                demo.resume(genesis, Terminal.freePorts(genesis.roster().size()))) {
            nodes.add(Node.start(NodeConfig.read(node.configFile()), false));
            running.push(nodes.getLast());
        }
        while (!nodes.stream().limit(SEATED).allMatch(node -> node.status().isBack())) {
            Thread.sleep(50);
        }
        Home home = CommandLine.populateCommand(new AtHome(), "--dir=" + wallet.path()).home;
        try (var session =
                new Session(home, wallet.network(), Patience.STANDARD.givingUpAfter(Duration.ofMinutes(1)), true)) {
            var upgrade = new LocalUpgrade(wallet, session);
            assertThat(upgrade.isDue()).isTrue();
            upgrade.carryOut();
        }
    }

    private static long daysAhead() {
        return Math.max(1, Duration.between(Instant.now(), AFTERWARDS).toDays());
    }

    private static final class AtHome {
        @CommandLine.Mixin
        Home home;
    }

    private String commons(String line) {
        return new Terminal(folder).succeeds("net", line);
    }

    private String refused(String line) {
        return new Terminal(folder).fails("net", line);
    }
}
