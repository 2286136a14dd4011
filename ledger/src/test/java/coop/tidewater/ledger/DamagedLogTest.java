package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB's log holds a hundred writes, of which the last ten were not synced. */
class DamagedLogTest {
    @TempDir
    private Path folder;

    private Path log;
    private byte[] bytes;

    @BeforeEach
    void write() throws IOException {
        try (RocksStore store = RocksStore.open(folder)) {
            for (int key = 1; key <= 100; key++) {
                var run = new Run.Builder(Table.ACCOUNTS);
                run.add(key, new byte[100]);
                store.write(List.of(run.build()));
                if (key == 90) {
                    store.sync();
                }
            }
        }
        try (Stream<Path> files = Files.list(folder)) {
            log = files.filter(file -> file.toString().endsWith(".log"))
                    .findAny()
                    .orElseThrow();
        }
        bytes = Files.readAllBytes(log);
    }

    @Test
    void aFlippedBitAmongSyncedWritesIsDamageAndTheEvidenceStays() throws IOException {
        bytes[bytes.length / 10] ^= 4;
        Files.write(log, bytes);

        assertThatThrownBy(() -> RocksStore.requireSound(folder))
                .hasMessageContaining("has lost blocks that were synced");
        assertThat(log).hasBinaryContent(bytes);
    }

    @Test
    void aLostLogIsDamageThoughALaterOneIsWhole() throws IOException {
        fillTwoLogs();
        Files.delete(logs().getFirst());

        assertThatThrownBy(() -> RocksStore.requireSound(folder)).matches(DamagedLogTest::isDamage);
        assertThatThrownBy(() -> RocksStore.open(folder).close()).matches(DamagedLogTest::isDamage);
    }

    /** RocksDB takes zeros for room that was never used. */
    @Test
    void noLogIsReplayedAfterOneThatReadsAsZeros() throws IOException {
        fillTwoLogs();
        Path older = logs().getFirst();
        Files.write(older, new byte[(int) Files.size(older)]);

        assertThatThrownBy(() -> RocksStore.requireSound(folder)).matches(DamagedLogTest::isDamage);
        try (RocksStore store = RocksStore.open(folder)) {
            assertThat(store.get(Table.BLOCK_HEADERS, 2)).isEmpty();
        } catch (StoreException e) {
            // It cannot go back to before the hole, if the full table was saved in time.
            assertThat(e.isDamage()).isTrue();
        }
    }

    /** RocksDB begins a second log when one table is full. The first stays, for what the other tables have in it. */
    private void fillTwoLogs() throws IOException {
        try (RocksStore store = RocksStore.open(folder)) {
            store.write(List.of(Run.of(Table.BLOCK_HEADERS, 1, new byte[100])));
            for (int key = 1; logs().size() < 2; key++) {
                store.write(List.of(Run.of(Table.POST_BODIES, key, new byte[1 << 20])));
            }
            store.write(List.of(Run.of(Table.BLOCK_HEADERS, 2, new byte[100])));
            store.sync();
        }
    }

    private static boolean isDamage(Throwable failure) {
        return failure instanceof StoreException store && store.isDamage();
    }

    private List<Path> logs() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .toList();
        }
    }

    @Test
    void aTornTailIsNone() throws IOException {
        Files.write(log, Arrays.copyOf(bytes, bytes.length * 95 / 100));

        RocksStore.requireSound(folder);
    }
}
