package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.client.Statement;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** The folder of {@code commons up}, as the real version 1 left it. migrate/fixtures/README.md says what is in it. */
record Version1Folder(Path path) {
    static final int NODES = 4;

    private static final PackedFolders FIXTURES = new PackedFolders("version-1.tar.xz");

    enum Moment {
        FOUNDED,
        STOPPED,
        POWER_LOST,
        KILLED,
        MID_SNAPSHOT,
        RESCUE_ENDORSED,
        RESCUE_LOCKED,
        RESCUE_SIGNED,
        RESCUED,
        VOTED_UNHEARD,
        VOTED
    }

    static Version1Folder unpack(Moment moment, Path into) throws IOException {
        return new Version1Folder(FIXTURES.unpack(moment, into));
    }

    Wallet wallet() {
        return new Wallet(path);
    }

    NodeFolder node(int id) {
        return new NetworkFolder(path).node(id);
    }

    NodeConfig config(int id) {
        return NodeConfig.read(node(id).configFile());
    }

    Genesis genesis() {
        return config(0).readGenesis();
    }

    DataFolder data(int id) {
        return DataFolder.open(node(id).data(), genesis().hash(), id);
    }

    /** All that version 1 gave, by position. */
    List<ReceiptFile> receipts() throws IOException {
        var receipts = new ArrayList<ReceiptFile>();
        try (Stream<Path> files = Files.list(Files.createDirectories(path.resolve("receipts")))) {
            for (Path file : files.toList()) {
                receipts.add(ReceiptFile.fromBytes(Files.readAllBytes(file)));
            }
        }
        receipts.sort(Comparator.comparingLong(file -> file.receipt().position()));
        return receipts;
    }

    /** The signed payments of one credit each into the bucket. Some were done, some were on their way, and one was never sent. */
    List<Action> drips() throws IOException {
        return expected("drips").stream()
                .map(hex -> Action.of(HexFormat.of().parseHex(hex)))
                .toList();
    }

    /** Each row of a record begins with the number of a post or an account. */
    private List<String> expected(String record) throws IOException {
        Path file = path.resolve("expected").resolve(record);
        return Files.exists(file) ? Files.readAllLines(file) : List.of();
    }

    private static List<Long> numbersIn(List<String> rows) {
        return rows.stream()
                .map(row -> Long.valueOf(row.split(" ", 2)[0]))
                .distinct()
                .toList();
    }

    void assertPostsAreThoseOf(LongFunction<WholePost> read) throws IOException {
        assertRows("posts", post -> Stream.of(new String(read.apply(post).text(), UTF_8)));
    }

    void assertKeysAreThoseOf(LongFunction<Account> read) throws IOException {
        assertRows("keys", account -> read.apply(account).accessAt(Long.MAX_VALUE).keys().stream());
    }

    /** @param read gives an account's statement, which may go on beyond what was recorded */
    void assertStatementsBeginAsIn(LongFunction<Stream<Statement.Entry>> read) throws IOException {
        long lastPosition = expected("lines").stream()
                .mapToLong(row -> Long.parseLong(row.split(" ", 3)[1]))
                .max()
                .orElseThrow();
        assertRows(
                "lines",
                account -> read.apply(account)
                        .filter(entry -> entry.line().position() <= lastPosition)
                        .map(entry -> "%d %d %d %d %s"
                                .formatted(
                                        entry.line().position(),
                                        entry.line().timeMillis(),
                                        entry.line().amount(),
                                        entry.balance(),
                                        entry.line().reference())));
    }

    private void assertRows(String record, LongFunction<Stream<?>> rowsOf) throws IOException {
        List<String> recorded = expected(record);
        assertThat(numbersIn(recorded).stream()
                        .flatMap(number -> rowsOf.apply(number).map(row -> number + " " + row)))
                .containsExactlyElementsOf(recorded);
    }

    /** The hash of every file of a node that is data, by its name. */
    Map<Path, Hash> contentsOf(int id) throws IOException {
        var contents = new TreeMap<Path, Hash>();
        try (Stream<Path> files = Files.walk(node(id).path())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (!file.getFileName().toString().matches("librocksdb.*|LOG.*")) {
                    contents.put(
                            node(id).path().relativize(file), Hash.of(new Encoder().raw(Files.readAllBytes(file))));
                }
            }
        }
        return contents;
    }
}
