package coop.tidewater.lab.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.node.log.FolderDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The real store, in a process whose calls to the system fail on order. */
@EnabledOnOs(OS.LINUX)
class FailingDiskTest {
    private static final int INPUT_OUTPUT_ERROR = 5;
    private static final int NO_SPACE = 28;
    private static final int WRITES = 1;
    private static final int SYNCS = 2;
    private static final int READS = 4;
    private static final int ALL_CALLS = 31;
    private static final int ORDERS_BYTES = 60;

    @TempDir
    private Path folder;

    /** As {@code mishaps.c} reads them. */
    private record Orders(IntBuffer fields) {
        static Orders ofThisProcess() throws IOException {
            try (var file = FileChannel.open(Path.of(System.getenv("MISHAP_ORDERS")), READ, WRITE)) {
                return new Orders(file.map(FileChannel.MapMode.READ_WRITE, 0, ORDERS_BYTES)
                        .order(ByteOrder.nativeOrder())
                        .asIntBuffer());
            }
        }

        void fail(int calls, int spared, int count, int error) {
            fields.put(1, new int[] {spared, count, error, 0, 0, 0}).put(0, calls);
        }

        /** Says whether any call has failed. */
        boolean end() {
            return fields.put(0, 0).get(6) > 0;
        }
    }

    static final class FullOnce {
        public static void main(String[] arguments) throws Exception {
            Path ledger = Path.of(arguments[0]);
            Orders orders = Orders.ofThisProcess();
            try (RocksStore store = RocksStore.open(ledger)) {
                write(store, 1);
                List<Path> before = filesIn(ledger);
                orders.fail(WRITES, 0, 1, NO_SPACE);
                assertThatThrownBy(() -> write(store, 2)).hasMessageContaining("No space left");

                Thread.sleep(2000); // RocksDB would begin at once.
                assertThat(filesIn(ledger)).hasSameElementsAs(before);
            }
        }

        private static List<Path> filesIn(Path ledger) throws IOException {
            try (Stream<Path> files = Files.list(ledger)) {
                return files.toList();
            }
        }
    }

    /** It would save its tables one by one, and refuse to open if the room ran out between two. */
    @Test
    void afterAFailedWriteRocksDbDoesNotGoOnByItself() throws Exception {
        run(FullOnce.class);
    }

    static final class BadSector {
        public static void main(String[] arguments) throws Exception {
            Path ledger = Path.of(arguments[0]);
            Orders orders = Orders.ofThisProcess();
            try (RocksStore store = RocksStore.open(ledger)) {
                write(store, 1);
            }
            try (RocksStore store = RocksStore.open(ledger)) {
                orders.fail(READS, 0, Integer.MAX_VALUE, INPUT_OUTPUT_ERROR);
                assertThatThrownBy(() -> store.get(Table.ACCOUNTS, 0)).hasMessageContaining("Input/output error");
                assertThatThrownBy(() -> write(store, 2))
                        .hasMessageContaining(".sst")
                        .isInstanceOfSatisfying(
                                StoreException.class,
                                e -> assertThat(e.mayPass()).isTrue());
            }
        }
    }

    /** Only then does the node stop, and look whether that file stays unreadable. */
    @Test
    void aReadersErrorReachesTheWriterAndNamesItsFile() throws Exception {
        run(BadSector.class);
    }

    static final class FailedSync {
        public static void main(String[] arguments) throws IOException {
            try (var disk = new FolderDisk(Path.of(arguments[0]))) {
                disk.create(0);
                disk.append(0, new byte[] {1}, 1);
                disk.sync(0);
                disk.append(0, new byte[] {2}, 1);
                Orders.ofThisProcess().fail(SYNCS, 0, 1, INPUT_OUTPUT_ERROR);
                assertThatThrownBy(() -> disk.sync(0)).hasMessageContaining("Input/output error");
                assertThat(disk.read(0)).containsExactly(1);
            }
        }
    }

    @Test
    void whatTheEventLogCouldNotSyncIsNotReadBack() throws Exception {
        run(FailedSync.class);
    }

    static final class EachCallInTurn {
        private final Path ledger;
        private long syncedBlock;

        private EachCallInTurn(Path ledger) {
            this.ledger = ledger;
        }

        public static void main(String[] arguments) throws IOException {
            Orders orders = Orders.ofThisProcess();
            new EachCallInTurn(Path.of(arguments[0], "full")).sweep(orders, Integer.MAX_VALUE, NO_SPACE);
            new EachCallInTurn(Path.of(arguments[0], "passing")).sweep(orders, 1, INPUT_OUTPUT_ERROR);
        }

        private void sweep(Orders orders, int count, int error) {
            run();
            int spared = 0;
            while (survives(orders, spared, count, error)) {
                spared++;
            }
            assertThat(spared).as("the calls that were made to fail").isGreaterThan(50);
        }

        /** False once a life makes no more calls than are spared. */
        private boolean survives(Orders orders, int spared, int count, int error) {
            orders.fail(ALL_CALLS, spared, count, error);
            try {
                run();
            } catch (StoreException e) {
                assertThat(e.mayPass()).as(e.getMessage()).isTrue();
            }
            boolean hasFailed = orders.end();
            run();
            return hasFailed;
        }

        private void run() {
            try (RocksStore store = RocksStore.open(ledger)) {
                long block = lastBlockIn(store, Table.CHECKPOINT);
                assertThat(block).isGreaterThanOrEqualTo(syncedBlock).isEqualTo(lastBlockIn(store, Table.ACCOUNTS));
                write(store, block + 1);
                store.sync();
                syncedBlock = block + 1;
                write(store, block + 2);
            }
        }

        private static long lastBlockIn(RocksStore store, Table table) {
            return store.get(table, 0)
                    .map(value -> ByteBuffer.wrap(value).getLong())
                    .orElse(0L);
        }
    }

    @Test
    @Tag("long")
    void noFailedCallIsTakenForDamageOrCostsASyncedWrite() throws Exception {
        run(EachCallInTurn.class);
    }

    private static void write(RocksStore store, long block) {
        byte[] value = ByteBuffer.allocate(1000).putLong(block).array();
        store.write(List.of(Run.of(Table.ACCOUNTS, 0, value), Run.of(Table.CHECKPOINT, 0, value)));
    }

    private void run(Class<?> program) throws Exception {
        String shim = folder.resolve("mishaps.so").toString();
        finish(new ProcessBuilder("cc", "-shared", "-fPIC", "-O1", "-o", shim, "outside/faults/mishaps.c"));
        String data = folder.toRealPath().resolve("data").toString();
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        var process = new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), program.getName(), data);
        Path orders = Files.write(folder.resolve("orders"), new byte[ORDERS_BYTES]);
        process.environment().put("LD_PRELOAD", shim);
        process.environment().put("MISHAP_FOLDER", data);
        process.environment().put("MISHAP_ORDERS", orders.toString());
        finish(process);
    }

    private static void finish(ProcessBuilder command) throws Exception {
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
