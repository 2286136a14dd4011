package coop.tidewater.node.config;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnwrittenSectorsTest {
    private static final int SECTOR_BYTES = 512;
    private static final int LOG_BLOCK_BYTES = 32 << 10;
    private static final int HEAD_BYTES = 7;

    private DataFolder data;
    private Path manifest;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        data = DataFolder.open(folder, Hash.ZERO, 0);
        try (RocksStore store = RocksStore.open(data.ledger())) {
            store.write(List.of(Run.of(Table.CHECKPOINT, 0, new byte[1])));
            store.sync();
        }
        manifest = currentManifest();
    }

    @AfterEach
    void close() throws IOException {
        data.close();
    }

    @Test
    void aLastRecordOfWhichOnlyTheFirstSectorsWereWrittenCostsNothing() throws IOException {
        byte[] record = new byte[3 * SECTOR_BYTES];
        Arrays.fill(record, 0, 2 * SECTOR_BYTES - (int) (Files.size(manifest) % SECTOR_BYTES), (byte) 1);
        ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN).putShort(4, (short) (record.length - HEAD_BYTES));
        Files.write(manifest, record, APPEND);

        data.mendTornLedger();

        try (RocksStore store = RocksStore.open(data.ledger())) {
            assertThat(store.get(Table.CHECKPOINT, 0)).isPresent();
        }
    }

    /** RocksDB takes zeros in a record's place for padding, and notices nothing if the next block begins with a record. */
    @Test
    void noWriteAfterAHoleInTheLogIsTaken() throws IOException {
        Path log;
        int synced;
        try (RocksStore store = RocksStore.open(data.ledger())) {
            log = FlatFolders.filesIn(data.ledger()).stream()
                    .filter(file -> file.toString().endsWith(".log"))
                    .max(Path::compareTo)
                    .orElseThrow();
            store.write(List.of(Run.of(Table.CHECKPOINT, 1, new byte[1])));
            store.sync();
            synced = (int) Files.size(log);
            for (int length = 1;
                    Files.size(log) % LOG_BLOCK_BYTES <= LOG_BLOCK_BYTES - HEAD_BYTES;
                    length = length % 9 + 1) {
                store.write(List.of(Run.of(Table.CHECKPOINT, 2, new byte[length])));
            }
            store.write(List.of(Run.of(Table.CHECKPOINT, 3, new byte[1])));
        }
        byte[] bytes = Files.readAllBytes(log);
        Arrays.fill(bytes, synced, bytes.length - bytes.length % LOG_BLOCK_BYTES, (byte) 0);
        Files.write(log, bytes);

        data.mendTornLedger();

        try (RocksStore store = RocksStore.open(data.ledger())) {
            assertThat(IntStream.range(0, 4)
                            .filter(key -> store.get(Table.CHECKPOINT, key).isPresent()))
                    .containsExactly(0, 1);
        }
    }

    /** Such a file passes through no log, so nothing else would miss it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void zerosOverTheSyncedRecordOfABulkFileAreDamage(boolean isCutOff) throws IOException {
        try (RocksStore store = RocksStore.open(data.ledger())) {
            for (int block = 0; block < 6; block++) {
                store.write(List.of(Run.of(Table.BLOCK_BODIES, block, new byte[5 << 20])));
            }
        }
        manifest = currentManifest();
        byte[] bytes = Files.readAllBytes(manifest);
        Arrays.fill(bytes, (bytes.length - 100) / SECTOR_BYTES * SECTOR_BYTES, bytes.length, (byte) 0);
        Files.write(
                manifest, isCutOff ? Arrays.copyOf(bytes, (bytes.length - 100) / SECTOR_BYTES * SECTOR_BYTES) : bytes);

        data.mendTornLedger();

        assertThatThrownBy(() -> RocksStore.open(data.ledger()).close())
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.isDamage()).isTrue());
    }

    /** After a sync that failed, the cache may give bytes that the disk lacks. Only the log and the manifest are believed unsynced. */
    @Test
    void whatAnOpeningHasReadFromThoseTwoRestsOnNeitherAnyMore() throws IOException {
        List<Path> read = FlatFolders.filesIn(data.ledger()).stream()
                .filter(file -> file.equals(manifest) || file.toString().endsWith(".log"))
                .toList();
        assertThat(read).hasSizeGreaterThan(1);

        Path afterAPowerCut;
        try (RocksStore _ = RocksStore.open(data.ledger())) {
            afterAPowerCut = data.copyLedgerToScratch();
        }
        for (Path file : read) {
            Files.deleteIfExists(afterAPowerCut.resolve(file.getFileName()));
        }

        try (RocksStore store = RocksStore.open(afterAPowerCut)) {
            assertThat(store.get(Table.CHECKPOINT, 0)).isPresent();
        }
    }

    private Path currentManifest() throws IOException {
        return data.ledger()
                .resolve(Files.readString(data.ledger().resolve("CURRENT")).strip());
    }

    @Test
    void aChangedByteIsStillDamageAndStaysAsItIs() throws IOException {
        byte[] bytes = Files.readAllBytes(manifest);
        bytes[HEAD_BYTES] ^= 1;
        Files.write(manifest, bytes);

        data.mendTornLedger();

        assertThat(Arrays.copyOf(Files.readAllBytes(manifest), bytes.length)).isEqualTo(bytes);
        assertThatThrownBy(() -> RocksStore.open(data.ledger()))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.isDamage()).isTrue());
    }
}
