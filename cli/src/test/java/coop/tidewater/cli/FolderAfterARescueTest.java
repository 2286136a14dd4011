package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerClock;
import coop.tidewater.client.Patience;
import coop.tidewater.lab.disk.Folders;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A member's folder has seen blocks that a rescue then gives up. */
@Tag("long")
@Timeout(300)
class FolderAfterARescueTest {
    private static final String PAY = "pay bob 700 --as alice";
    private static final String RUN = "pay @run.csv --run May --as alice";

    @Test
    void itReadsAndPaysAgainAndCallsNothingDoneThatIsLost(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder)) {
            String code = NewKey.forEnrolment(SigningKey.generate()).code();
            Files.writeString(folder.resolve("run.csv"), "account,credits\n2-92,30\n");
            Files.writeString(folder.resolve("new.csv"), "code\n" + code + "\n");
            network.succeeds(
                    "pay steward 1 --as alice --node " + network.config().api());
            network.stopFirst();
            List.of(
                            "pay steward 2 --as alice",
                            PAY,
                            RUN,
                            "enrol @new.csv --as steward",
                            "pay steward 3 --as alice",
                            "pay steward 4 --as alice")
                    .forEach(network::succeeds);
            rescueFromTheFirstDisk(network);

            assertThat(network.succeeds("balance alice")).contains("has 999 credits");
            assertThat(network.fails("pay steward 1 --as alice")).contains("That is done", "--again 1");
            assertThat(network.fails("receipt May 5 @row.receipt")).contains("has no receipt");
            network.succeeds("pay steward 8 --as alice");

            assertThat(network.succeeds(PAY)).contains("Position 4:");
            assertThat(network.fails(PAY)).contains("--again 4");
            assertThat(network.succeeds("balance bob")).contains("has 1,700 credits");
            assertThat(network.succeeds(RUN)).contains("1 of 1 rows done");
            assertThat(network.succeeds("balance carol")).contains("has 1,030 credits");
            // It comes back at a lower position than the one that was lost.
            assertThat(network.succeeds("pay steward 4 --as alice")).contains("Position 7:");
            assertThat(network.fails("pay steward 4 --as alice")).contains("--again 7");
            network.succeeds("enrol @new.csv --as steward");
            String account = Files.readAllLines(folder.resolve("net/runs/new.csv/results.csv"))
                    .getLast()
                    .split(",", -1)[1];
            assertThat(network.succeeds("account " + account)).contains(code.substring(0, 64));
            assertThat(network.succeeds("balance alice")).contains("has 257 credits");

            Hash restart = haveItBelieveThatAllKeysRetired(folder, network);
            assertThat(network.fails("balance alice --timeout 5")).contains(restart.toString());
            assertThat(network.succeeds("balance alice --trust-restart " + restart))
                    .contains("has 257 credits");
            assertThat(network.succeeds("balance alice")).contains("has 257 credits");
        }
    }

    @Test
    void aKeyWhoseEnrolmentIsLostStandsForNoStrangerWhoGetsItsNumber(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder)) {
            Stream.of("early", "later", "dana").forEach(name -> network.succeeds("key new " + name));
            network.succeeds("enrol early --as steward");
            network.succeeds(
                    "key rotate later --as early --node " + network.config().api());
            network.stopFirst();
            network.succeeds("enrol dana --as steward");
            network.succeeds("pay dana 200 --as alice");
            String number = AccountName.of(new Wallet(folder.resolve("net")).account("dana"));
            rescueFromTheFirstDisk(network);
            enrolAStrangerFromAnotherFolder(folder);

            assertThat(network.fails("pay dana 200 --as alice"))
                    .contains("dana is not one of " + number, "nothing was done");
            assertThat(network.fails("pay dana 35 --as alice")).contains("no account yet");
            network.succeeds("enrol dana --as steward");
            network.succeeds("pay dana 200 --as alice");
            network.succeeds("pay early 5 --as alice");

            assertThat(network.fails("balance " + number)).contains("there is no account " + number);
            String higher = AccountName.of(new Wallet(folder.resolve("net")).account("dana"));
            Files.writeString(
                    folder.resolve("run.csv"), "account,credits\n2-92,1\n%s,2\n%s,3\n".formatted(number, higher));
            assertThat(network.fails(RUN)).contains("line 3: there is no account");
            assertThat(network.succeeds("balance dana")).contains("has 200 credits");
            assertThat(network.succeeds("balance later")).contains("has 5 credits");
        }
    }

    @Test
    void aKeyWhoseEnrolmentIsLostJoinsByANewLink(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder)) {
            network.succeeds("pay bob 1 --as alice --node " + network.config().api());
            network.stopFirst();
            joinAsErin(network);
            rescueFromTheFirstDisk(network);
            network.succeeds("link invite Stranger --as steward");
            joinAsErin(network);
        }
    }

    @Test
    void aFolderThatHasNotHeardOfTheRescueMakesLinksThatCanBePaid(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder)) {
            network.succeeds("pay bob 1 --as alice --node " + network.config().api());
            var terminal = new Terminal(folder);
            terminal.succeeds(
                    "till",
                    "connect " + new Wallet(folder.resolve("net")).network().id() + " "
                            + network.config().api());
            terminal.succeeds("till", "link request 1-95 4");
            network.stopFirst();
            rescueFromTheFirstDisk(network);
            network.succeeds("key new dana");
            network.succeeds(
                    "enrol dana --as steward --node " + network.config().api());
            String number = AccountName.of(new Wallet(folder.resolve("net")).account("dana"));

            String link = terminal.succeeds(
                            "till",
                            "link request " + number + " 4 --node "
                                    + network.config().api())
                    .lines()
                    .toList()
                    .getLast();

            network.succeeds("link pay " + link + " 4 --as alice");
            assertThat(network.succeeds("balance dana")).contains("has 4 credits");

            network.stopFirst();
            assertThat(terminal.succeeds("till", "link request " + number + " 5 --timeout 1"))
                    .contains("#go/");
        }
    }

    private static void joinAsErin(SmallNetwork network) {
        String link = network.succeeds("link invite Erin --as steward")
                .lines()
                .toList()
                .getLast();
        new Terminal(network.folder)
                .succeeds(
                        "erin",
                        "link join " + link + " erin"
                                + network.after(network.config().api().toString()));
    }

    /** No action has written the recovery into the account's record yet. */
    @Test
    void aKeyThatGuardiansBroughtInStaysLinked(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder)) {
            Stream.of("lost", "found").forEach(name -> network.succeeds("key new " + name));
            network.succeeds("enrol lost --as steward");
            network.succeeds("access guardians bob carol --delay 1 --as lost");
            Stream.of("bob", "carol").forEach(name -> network.succeeds("access recover found --for lost --as " + name));
            for (int count = 0; network.succeeds("account lost").contains("locked"); count++) {
                network.succeeds("pay carol 1 --as bob --reference " + count);
            }
            network.succeeds("key link found lost");
            network.succeeds("pay carol 1 --as alice --node " + network.config().api());
            network.stopFirst();
            rescueFromTheFirstDisk(network);

            assertThat(network.succeeds("balance found")).contains("has 0 credits");
        }
    }

    private static void enrolAStrangerFromAnotherFolder(Path folder) throws IOException {
        Files.createDirectories(folder.resolve("other/keys"));
        for (String file : List.of("client.conf", "keys/steward.key")) {
            Files.copy(
                    folder.resolve("net").resolve(file), folder.resolve("other").resolve(file));
        }
        new Terminal(folder)
                .succeeds(
                        "other",
                        "enrol " + NewKey.forEnrolment(SigningKey.generate()).code() + " --as steward");
    }

    /** In another end of the first epoch. Gives the hash of the true one. */
    private static Hash haveItBelieveThatAllKeysRetired(Path folder, SmallNetwork network) throws IOException {
        Path bookmark;
        try (Stream<Path> files = Files.walk(folder.resolve("net/seen"))) {
            bookmark =
                    files.filter(file -> file.endsWith("bookmark")).findFirst().orElseThrow();
        }
        Genesis genesis = network.config().readGenesis();
        var next = new Roster(
                1,
                genesis.roster().seats().stream()
                        .map(seat -> NodeKeys.generate().seat(seat.id(), seat.operatorKey(), Address.loopback(1)))
                        .toList());
        Hash none = Hash.ZERO;
        var end = new BlockHeader(1, 0, 0, 0, 0, 0, none, none, none, none, none, Optional.of(next.hash()));
        List<BlsSignature> shares = nodesOf(network).stream()
                .map(node -> NodeKeys.read(node.keyFile())
                        .blockKey()
                        .sign(Committee.of(genesis).shareMessage(end)))
                .toList();
        var certificate = new Certificate(
                BitSet.valueOf(new byte[] {15}), Bls.aggregate(shares).orElseThrow());
        List<InetSocketAddress> unused = List.of(network.config().api().resolve());
        try (var knowing = new LedgerClient(genesis.hash(), unused);
                var misled = new LedgerClient(genesis.hash(), unused)) {
            knowing.resume(Files.readAllBytes(bookmark));
            misled.verifier().learn(genesis);
            misled.verifier().learn(new EpochChange(new CertifiedHeader(end, certificate), next));
            Files.write(bookmark, misled.bookmark());
            return knowing.lastRestart().orElseThrow().hash(genesis.hash());
        }
    }

    private static List<NodeFolder> nodesOf(SmallNetwork network) {
        return IntStream.range(0, 4)
                .mapToObj(id -> new NodeFolder(network.files.path().resolveSibling("node" + id)))
                .toList();
    }

    static void rescueFromTheFirstDisk(SmallNetwork network) throws Exception {
        network.close();
        List<NodeFolder> nodes = nodesOf(network);
        for (NodeFolder lost : nodes.subList(1, 4)) {
            Folders.delete(lost.data());
            Files.delete(lost.lastSigned().file());
        }
        String copy = Files.createDirectories(nodes.get(1).data()).toString();
        assertThat(new ProcessBuilder(
                                "cp",
                                "-R",
                                network.files.data().resolve("ledger").toString(),
                                copy)
                        .start()
                        .waitFor())
                .isZero();
        nodes.forEach(node -> step(network, node, "offer"));
        String said = step(network, network.files, "plan").strip();
        String plan = said.substring(said.lastIndexOf(' ') + 1);
        for (String name : List.of("endorse --epoch 0", "lock", "sign", "finish")) {
            nodes.forEach(node -> step(network, node, name + " --plan " + plan));
        }
        network.startAll(Duration.ZERO);
        awaitABlockAfter(
                System.currentTimeMillis() - LedgerClock.MAX_AGE.toMillis() / 2,
                network.wallet().network());
    }

    /** The restart itself is dated by its plan, so a slow rescue leaves it too old for a read. The wallet hears nothing of this. */
    private static void awaitABlockAfter(long millis, Wallet.Network nodes) throws InterruptedException {
        try (var client = LedgerClient.of(nodes.id(), nodes.nodes(), Patience.STANDARD)) {
            while (client.readNewest(new Query.OfGovernance()).join().block().timeMillis() < millis) {
                Thread.sleep(100);
            }
        }
    }

    private static String step(SmallNetwork network, NodeFolder node, String name) {
        return network.succeeds("rescue " + name + " " + node.configFile() + " @rescue");
    }
}
