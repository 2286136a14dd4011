package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.demo.Ports;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.ReadingKeys;
import coop.tidewater.client.Statement;
import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.node.Node;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.node.archive.HttpArchive;
import coop.tidewater.node.archive.RunningArchive;
import coop.tidewater.node.archive.S3Store;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes that keep as little as they can, and real archives, in the test's own process. */
@Tag("long")
@Timeout(400)
class ArchivesTest {
    private static final int POSTS = 2 * Post.PER_PAGE + 10;
    private static final String FIRST_TEXT = "post number 0.";

    @TempDir
    private Path folder;

    private final List<AutoCloseable> opened = new ArrayList<>();
    private final List<NodeFolder> homes = new ArrayList<>();
    private final List<Node> nodes = new ArrayList<>();
    private Terminal terminal;
    private Wallet wallet;
    private Ports ports;
    private Address listed;
    private LedgerClient client;
    private Member alice;

    @BeforeEach
    void start() throws IOException {
        terminal = new Terminal(folder);
        wallet = new Wallet(folder.resolve("net"));
        ports = Terminal.freePorts(4);
        listed = ports.spare();
        homes.addAll(new DemoNetwork(wallet, Duration.ZERO).found(ports, Optional.of(listed), Unit.CREDITS));
        for (NodeFolder home : homes) {
            Files.writeString(home.configFile(), "\nhistory = 0 MB\nsnapshot-blocks = 4\n", StandardOpenOption.APPEND);
            nodes.add(Node.start(NodeConfig.read(home.configFile()), false));
        }
        client = newClient();
        alice = client.member(wallet.account("alice"), wallet.key("alice").secret())
                .join();
        client.submit(post(0)).join();
        IntStream.range(1, POSTS)
                .mapToObj(number -> client.submit(post(number)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable part : opened.reversed()) {
            part.close();
        }
        nodes.forEach(Node::close);
    }

    @Test
    void anArchiveErasesResumesMendsItselfFromASeedAndIsAudited() throws Exception {
        var store = new FolderStore(folder.resolve("first"));
        RunningArchive first = listedArchive(store, Optional.empty());
        awaitReleased(Segment.BLOCKS);
        assertThat(succeeds("archive show")).contains("512 posts");

        var copy = new FolderStore(folder.resolve("copy"));
        try (var copier =
                new Archiver(copy, Optional.of(new HttpArchive("http://" + listed)), newClient(), Optional.empty())) {
            copier.catchUp();
        }
        succeeds("space erase 0 --as alice");
        await(() -> textOf(client.nodes().getLast(), 0).isEmpty());
        await(() -> !holds(store, FIRST_TEXT));
        first.close();

        flipTheLastByteOf(store, Segment.nameOf(0));
        assertThat(fails("audit @first")).contains("the blocks from 1");
        store.put(ArchivedPosts.pageName(0), copy.get(ArchivedPosts.pageName(0)).orElseThrow());
        store.delete(ArchivedPosts.pageName(1));
        listedArchive(store, Optional.of(copy));
        await(() ->
                !holds(store, FIRST_TEXT) && terminal.run("net", "audit @first").exitCode() == 0);
        assertThat(succeeds("audit http://" + listed + " --founding-state @net/founding-state"))
                .contains("512 posts", "Nothing differs")
                .doesNotContain("Only");
    }

    @Test
    void allIsStillThereAfterEveryDiskIsReplacedAndAlsoOnceTheArchivesAreGone() throws Exception {
        Action paid = alice.sign(new Operation.Transfer(wallet.account("bob"), 25));
        Action bounced = alice.sign(new Operation.Transfer(wallet.account("bob"), 1_000_000));
        List<Receipt> receipts = Stream.of(paid, bounced)
                .map(action -> client.submit(action).join())
                .toList();

        RunningArchive inFolder = listedArchive(new FolderStore(folder.resolve("first")), Optional.empty());
        var s3 = opened(new S3Server(folder.resolve("s3"), ports.spare(), "ledger"));
        Address second = ports.spare();
        SigningKey aliceKey = wallet.key("alice").secret();
        long operator = governance().operatorAccount(1).orElseThrow();
        succeeds("archive admit " + AccountName.of(operator) + " http://" + second + " --as operator0");
        pass(0);
        succeeds("archive require 2 --as operator0");
        pass(1);
        RunningArchive inBucket = opened(RunningArchive.start(
                new S3Store(URI.create("s3://ledger/commons"), Optional.of(s3.endpoint)),
                second,
                Optional.empty(),
                newClient(),
                attester(operator, "operator1"),
                false));
        var membersKey =
                new ArchivePasses(wallet.network().id(), () -> List.of(new ReadingKeys.Key(alice.account(), aliceKey)));
        for (ArchivePasses passes : List.of(ArchivePasses.NONE, membersKey)) {
            assertThatThrownBy(() -> new HttpArchive("http://" + second, passes).get(Segment.nameOf(0)))
                    .hasMessageContaining("is shown only to");
        }

        for (int id = 0; id < nodes.size(); id++) {
            awaitReleased(heightNow());
            replaceTheDiskOf(id);
        }
        inFolder.close();

        for (NodeClient node : client.nodes()) {
            assertThat(textOf(node, 0)).isEqualTo(FIRST_TEXT);
            for (Receipt receipt : receipts) {
                assertThat(node.block(receipt.block().header().height()).join().header())
                        .isEqualTo(receipt.block().header());
                assertThat(node.stateHashAt(receipt.position()).join())
                        .isEqualTo(receipt.block().header().stateRoot());
            }
        }
        checkTheBooks(List.of(paid, bounced), receipts);
        succeeds("space erase 1 --as alice");
        assertThat(succeeds("audit s3://ledger/commons --s3-endpoint " + s3.endpoint))
                .contains("512 posts");

        inBucket.close();
        assertThat(textOf(client.nodes().getFirst(), 0)).isEqualTo(FIRST_TEXT);
        assertThat(succeeds("statement bob")).contains(",25,");
    }

    private void checkTheBooks(List<Action> actions, List<Receipt> receipts) throws IOException {
        for (int i = 0; i < actions.size(); i++) {
            assertThat(((Fate.Applied) Fate.of(client, actions.get(i)))
                            .receipt()
                            .inclusion())
                    .isEqualTo(receipts.get(i).inclusion());
        }
        assertThat(Statement.of(client, wallet.account("alice"), Statement.Period.ALL)
                        .entries())
                .hasSize(POSTS + actions.size());
        assertThat(succeeds("statement alice")).contains(",-25,975", "refused: insufficient funds");
        try (var feed = client.nodes()
                .getFirst()
                .endpoint()
                .uri("/v1/feed?after=0&account=1")
                .toURL()
                .openStream()) {
            assertThat(new BufferedReader(new InputStreamReader(feed, UTF_8))
                            .lines()
                            .filter(line -> line.contains("\"path\""))
                            .findFirst())
                    .hasValueSatisfying(entry -> assertThat(entry).contains("\"amount\":25"));
        }
    }

    private void replaceTheDiskOf(int id) throws IOException, InterruptedException {
        nodes.get(id).close();
        NodeFolder home = homes.get(id);
        Files.move(home.data(), home.data().resolveSibling("lost"));
        Files.write(
                home.configFile(),
                Files.readAllLines(home.configFile()).stream()
                        .filter(line -> !line.startsWith("founding-state"))
                        .toList());
        nodes.set(id, Node.start(NodeConfig.read(home.configFile()), false));
        await(() -> nodes.get(id).status().isServing());
    }

    private void pass(int proposal) {
        succeeds("roster approve " + proposal + " --as operator2");
        succeeds("roster approve " + proposal + " --as operator3");
    }

    private Action post(int number) {
        return alice.sign(Operation.Publish.of(0, ("post number " + number + ".").getBytes(UTF_8)));
    }

    private String textOf(NodeClient node, long post) {
        return new String(
                node.read(new Query.OfPost(post), client.position())
                        .join()
                        .value()
                        .orElseThrow()
                        .text(),
                UTF_8);
    }

    private Governance governance() {
        return client.read(new Query.OfGovernance()).join().value().orElseThrow();
    }

    private long heightNow() {
        return client.read(new Query.OfAccount(0)).join().block().height();
    }

    private void awaitReleased(long height) throws InterruptedException {
        await(() -> governance().archives().released().covers(new Reach(height, POSTS / Post.PER_PAGE)));
    }

    private RunningArchive listedArchive(ArchiveStore store, Optional<ArchiveReader> seed) throws IOException {
        return opened(RunningArchive.start(
                store, listed, seed, newClient(), attester(wallet.account("archive"), "archive"), true));
    }

    private Optional<Archiver.Attester> attester(long account, String key) {
        return Optional.of(new Archiver.Attester(account, wallet.key(key).secret(), Duration.ofMillis(500), _ -> {}));
    }

    private LedgerClient newClient() throws IOException {
        return opened(LedgerClient.of(wallet.network().id(), wallet.network().nodes(), Patience.STANDARD));
    }

    private static boolean holds(ArchiveReader archive, String text) {
        return new String(archive.get(ArchivedPosts.pageName(0)).orElseThrow(), ISO_8859_1).contains(text);
    }

    private static void flipTheLastByteOf(ArchiveStore store, String name) {
        byte[] bytes = store.get(name).orElseThrow();
        bytes[bytes.length - 1] ^= 1;
        store.put(name, bytes);
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(100);
        }
    }

    private <T extends AutoCloseable> T opened(T part) {
        opened.add(part);
        return part;
    }

    private String succeeds(String line) {
        return terminal.succeeds("net", line);
    }

    private String fails(String line) {
        return terminal.fails("net", line);
    }
}
