package coop.tidewater.lab.disk;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.log.FolderDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class VolatileDiskTest {
    private static final byte[] WORD = "word".getBytes(StandardCharsets.UTF_8);

    /** Writes through the node's own classes, and dies without closing anything. */
    static final class Writer {
        public static void main(String[] arguments) throws IOException {
            Path data = Path.of(arguments[0]);
            RocksStore store = RocksStore.open(data.resolve("ledger"));
            var log = new FolderDisk(data.resolve("events"));
            Files.writeString(
                    data.resolve("synced"),
                    "kept",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.SYNC);
            Files.writeString(data.resolve("only named"), "lost");
            log.create(1);
            log.append(1, WORD, WORD.length);
            log.sync(1);
            store.write(List.of(record(1)));
            store.sync();
            FolderDisk.syncFolder(data);

            log.append(1, WORD, WORD.length);
            store.write(List.of(record(2)));
            Files.writeString(
                    data.resolve("never named"),
                    "lost",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.SYNC);
            Files.delete(data.resolve("old"));
            Files.move(data.resolve("synced"), data.resolve("renamed"));
            Runtime.getRuntime().halt(0);
        }

        private static Run record(long key) {
            var run = new Run.Builder(Table.CHECKPOINT);
            run.add(key, WORD);
            return run.build();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void losingPowerKeepsExactlyWhatWasSynced(@TempDir Path folder) throws Exception {
        Path data = Files.createDirectory(folder.resolve("data"));
        Files.writeString(data.resolve("old"), "kept");
        losePowerAfter(Writer.class, data);

        assertThat(data.toFile().list()).containsOnly("old", "synced", "only named", "events", "ledger");
        assertThat(data.resolve("old")).hasContent("kept");
        assertThat(data.resolve("synced")).hasContent("kept");
        assertThat(data.resolve("only named")).isEmptyFile();
        try (var log = new FolderDisk(data.resolve("events"));
                RocksStore store = RocksStore.open(data.resolve("ledger"))) {
            assertThat(log.read(1)).isEqualTo(WORD);
            assertThat(store.get(Table.CHECKPOINT, 1)).hasValue(WORD);
            assertThat(store.get(Table.CHECKPOINT, 2)).isEmpty();
        }
    }

    /** A node on an empty disk, which has no other reason to sync its data folder once the ledger is there. */
    static final class NewLedger {
        public static void main(String[] arguments) {
            RocksStore store = RocksStore.open(Path.of(arguments[0], "ledger"));
            store.write(List.of(Writer.record(1)));
            store.sync();
            Runtime.getRuntime().halt(0);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aNewLedgerOutlastsALossOfPower(@TempDir Path folder) throws Exception {
        Path data = Files.createDirectory(folder.resolve("data"));

        losePowerAfter(NewLedger.class, data);

        try (RocksStore store = RocksStore.open(data.resolve("ledger"))) {
            assertThat(store.get(Table.CHECKPOINT, 1)).hasValue(WORD);
        }
    }

    /** Short and long bodies in turn, of which the long go straight into files. The last two are not synced. */
    static final class BusyLedger {
        static final int BLOCKS = 16;

        static byte[] body(int height) {
            var body = new byte[height % 7 == 2 ? 5 << 20 : 100];
            new SplittableRandom(height).nextBytes(body);
            return body;
        }

        static void write(RocksStore store, int height, byte[] body) {
            store.write(List.of(Run.of(Table.BLOCK_HEADERS, height, WORD), Run.of(Table.BLOCK_BODIES, height, body)));
        }

        public static void main(String[] arguments) {
            RocksStore store = RocksStore.open(Path.of(arguments[0], "ledger"));
            var _ = store.view();
            for (int height = 1; height <= BLOCKS; height++) {
                write(store, height, body(height));
                if (height == BLOCKS - 2) {
                    store.sync();
                }
            }
            Runtime.getRuntime().halt(0);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void soDoLongBlocksAndWhatIsLeftOfAnUnsyncedOneCanBeReplaced(@TempDir Path folder) throws Exception {
        Path data = Files.createDirectory(folder.resolve("data"));

        losePowerAfter(BusyLedger.class, data);

        RocksStore.requireSound(data.resolve("ledger"));
        try (RocksStore store = RocksStore.open(data.resolve("ledger"))) {
            for (int height = 1; height <= BusyLedger.BLOCKS - 2; height++) {
                assertThat(store.get(Table.BLOCK_HEADERS, height)).hasValue(WORD);
                assertThat(store.get(Table.BLOCK_BODIES, height).map(ByteBuffer::wrap))
                        .hasValue(ByteBuffer.wrap(BusyLedger.body(height)));
            }
            assertThat(store.get(Table.BLOCK_HEADERS, BusyLedger.BLOCKS)).isEmpty();
            assertThat(store.get(Table.BLOCK_BODIES, BusyLedger.BLOCKS).isPresent())
                    .as("whether it went into a file")
                    .isTrue();
            BusyLedger.write(store, BusyLedger.BLOCKS, WORD);
            BusyLedger.write(store, BusyLedger.BLOCKS + 1, BusyLedger.body(2));
        }
        try (RocksStore store = RocksStore.open(data.resolve("ledger"))) {
            assertThat(store.get(Table.BLOCK_BODIES, BusyLedger.BLOCKS).map(ByteBuffer::wrap))
                    .hasValue(ByteBuffer.wrap(WORD));
        }
    }

    static final class NewConfiguration {
        public static void main(String[] arguments) throws IOException {
            var node = new NodeFolder(Path.of(arguments[0], "node"));
            var address = new Address("127.0.0.1", 1);
            node.configure(7, Path.of("genesis"), Path.of("state"), address, address, Map.of());
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void soDoesANewConfiguration(@TempDir Path folder) throws Exception {
        Path coop = Files.createDirectory(folder.resolve("coop"));

        losePowerAfter(NewConfiguration.class, coop);

        assertThat(coop.resolve("node/node.conf")).content().contains("id = 7");
    }

    private static void losePowerAfter(Class<?> program, Path data) throws Exception {
        var disk =
                new VolatileDisk(data, VolatileDisk.buildShim(data.resolve("..").normalize()));
        List<String> command = new ArrayList<>(disk.commandPrefix());
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), program.getName(), data.toString()));
        Process writer = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(writer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(writer.waitFor()).as(output).isZero();

        disk.losePower();
    }

    @Test
    void aBackupIsOfTheInstantAtWhichItWasBegun(@TempDir Path folder) throws IOException {
        Path data = folder.resolve("data");
        Path growing = Files.writeString(
                Files.createDirectories(data.resolve("events")).resolve("log"), "early");
        Path doomed = Files.writeString(data.resolve("1.sst"), "table");
        var backup = new Backup(data);
        Files.writeString(growing, ", late", StandardOpenOption.APPEND);
        Files.delete(doomed);
        backup.finish();
        Files.writeString(growing, ", later", StandardOpenOption.APPEND);
        Files.createFile(data.resolve("2.sst"));

        backup.restore();

        assertThat(data.toFile().list()).containsOnly("events", "1.sst");
        assertThat(growing).hasContent("early");
        assertThat(doomed).hasContent("table");
    }
}
