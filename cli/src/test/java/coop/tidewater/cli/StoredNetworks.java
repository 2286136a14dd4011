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
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the folders that {@code commons up} of an earlier release left, and takes them to the newest version. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class StoredNetworks {
    /** The nodes that are seated at every moment. */
    static final int SEATED = 4;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final Deque<AutoCloseable> running = new ArrayDeque<>();
    private final PackedFolders fixtures;
    private final Instant afterwards;
    Wallet wallet;

    /** @param afterwards whatever the date, the nodes' clocks are at least here: past all that the fixtures hold, and ahead of the members' */
    StoredNetworks(PackedFolders fixtures, Instant afterwards) {
        this.fixtures = fixtures;
        this.afterwards = afterwards;
    }

    @AfterEach
    void stop() throws Exception {
        while (!running.isEmpty()) {
            running.pop().close();
        }
    }

    void assertThatItGoesOnWithItsReceipts(int least, boolean areFoundByIds) throws Exception {
        List<ReceiptFile> given = savedReceipts();
        resume();

        assertThat(commons("roster show")).contains("under version " + Version.newest());
        assertThat(given).hasSizeGreaterThanOrEqualTo(least);
        try (LedgerClient client =
                wallet.clientOf(wallet.network(), Patience.STANDARD.givingUpAfter(Duration.ofMinutes(1)))) {
            for (ReceiptFile receipt : given) {
                if (areFoundByIds) {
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
        commons("pay carol 3 --reference Afterwards --beside-debts --as alice");
        stop();
        assertThat(commons("audit @net/node0/node.conf")).contains("Nothing differs");
    }

    /** Of the networks of versions 3 and 4. */
    void assertThatStatementsAndSpacesAreWhole() throws IOException {
        for (String member : List.of("alice", "bob", "carol", "dana", "erin", "farm")) {
            commons("verify @net/expected/" + member + ".csv");
            commons("statement " + member + " --out @now.csv");
            assertThat(Files.readAllLines(folder.resolve("now.csv")))
                    .containsAll(expected(member + ".csv").stream()
                            .filter(line -> !line.contains("alance"))
                            .toList());
        }
        assertThat(commons("space read 0 --count 20"))
                .contains("The beans are up")
                .doesNotContain("Regretted");
        assertThat(commons("space read 2 --as bob")).contains("For the board alone");
        assertThat(commons("record get 2 safe --as bob")).contains("Left, then right");
        assertThat(commons("record list 0 hall/ --as alice")).contains("Choir");
        assertThat(commons("poll show 1 1")).contains("A new roof?");
        assertThat(commons("verify @net/roof.tally")).contains("A new roof?");
    }

    List<String> expected(String name) throws IOException {
        return Files.readAllLines(wallet.path().resolve("expected").resolve(name));
    }

    String listGivenUp() throws IOException {
        try (Stream<Path> files = Files.list(wallet.path().resolve("node3/data"))) {
            Path kept = files.filter(file -> file.getFileName().toString().startsWith("given-up-"))
                    .findFirst()
                    .orElseThrow();

            return commons("rescue given-up " + kept);
        }
    }

    void unpack(Enum<?> moment) throws IOException {
        wallet = new Wallet(fixtures.unpack(moment, folder.resolve("net")));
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

    void resume() throws Exception {
        start();
        upgrade();
    }

    /** The network stays in its version. */
    void start() throws Exception {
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
    }

    void upgrade() throws IOException {
        Home home = CommandLine.populateCommand(new AtHome(), "--dir=" + wallet.path()).home;
        try (var session =
                new Session(home, wallet.network(), Patience.STANDARD.givingUpAfter(Duration.ofMinutes(1)), true)) {
            var upgrade = new LocalUpgrade(wallet, session);
            assertThat(upgrade.isDue()).isTrue();
            upgrade.carryOut();
        }
    }

    long daysAhead() {
        return Math.max(1, Duration.between(Instant.now(), afterwards).toDays());
    }

    private static final class AtHome {
        @CommandLine.Mixin
        Home home;
    }

    String commons(String line) {
        return new Terminal(folder).succeeds("net", line);
    }

    String refused(String line) {
        return new Terminal(folder).fails("net", line);
    }
}
