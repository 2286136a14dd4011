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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ledger as a full disk could leave it under earlier releases: one table is saved, and the others are in a log that ends in half a record. */
class TornLedgerTest {
    private static final byte[] VALUE = new byte[100];
    private static final int BLOCKS = 3;

    private DataFolder data;
    private Path log;
    private byte[] whole;

    @BeforeEach
    void tear(@TempDir Path folder) throws IOException {
        data = DataFolder.open(folder, Hash.ZERO, 0);
        try (RocksStore store = RocksStore.open(data.ledger())) {
            for (int block = 0; block < BLOCKS; block++) {
                store.write(List.of(Run.of(Table.CHECKPOINT, block, VALUE), Run.of(Table.BLOCK_BODIES, block, VALUE)));
            }
            store.sync();
            // A long run gets a file of its own, for which RocksDB first saves that table and begins a new log.
            store.write(List.of(Run.of(Table.BLOCK_BODIES, BLOCKS - 1, new byte[5 << 20])));
        }
        List<Path> logs;
        try (Stream<Path> files = Files.list(data.ledger())) {
            logs = files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .toList();
        }
        assertThat(logs).hasSize(2);
        log = logs.getFirst();
        whole = Files.readAllBytes(log);
        Files.write(log, Arrays.copyOf(whole, 50), APPEND);
        Files.write(logs.getLast(), new byte[0]);
    }

    @AfterEach
    void close() throws IOException {
        data.close();
    }

    @Test
    void itOpensWithEveryBlockAndGoesOn() {
        try (RocksStore store = RocksStore.open(data.ledger())) {
            store.write(List.of(Run.of(Table.CHECKPOINT, BLOCKS, VALUE)));
        }

        assertHolds(data.ledger(), BLOCKS + 1);
    }

    @Test
    void anAuditPassesItAndChangesNothing() throws IOException {
        RocksStore.requireSound(data.ledger());
        assertHolds(data.copyLedgerToScratch(), BLOCKS);

        assertThat(log).hasSize(whole.length + 50);
    }

    @Test
    void aLogThatLacksWhatTheSavedTableHasIsStillDamage() throws IOException {
        byte[] bytes = Files.readAllBytes(log);
        Arrays.fill(bytes, whole.length / BLOCKS * (BLOCKS - 1) + 20, bytes.length, (byte) 0);
        Files.write(log, bytes);

        assertThatThrownBy(() -> RocksStore.open(data.ledger()))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.isDamage()).isTrue());
    }

    @Test
    void oneThatWasSetAsideIsTakenBackThoughAnotherWasSetAsideSince() throws IOException {
        data.aside().setLedgerAside();
        RocksStore.open(data.ledger()).close();
        data.aside().setLedgerAside();
        RocksStore.open(data.ledger()).close();

        data.aside().takeBackSoundLedger();

        assertHolds(data.ledger(), BLOCKS);
    }

    @Test
    void butNotInPlaceOfAnotherState() throws IOException {
        data.aside().setLedgerAside();
        try (RocksStore store = RocksStore.open(data.ledger())) {
            store.write(List.of(Run.of(Table.CHECKPOINT, 0, VALUE)));
        }

        data.aside().takeBackSoundLedger();

        assertHolds(data.ledger(), 1);
    }

    @Test
    void norIsOneThatWasSetAsideForAnotherReason() throws IOException {
        RocksStore.open(data.ledger()).close();
        data.aside().setLedgerAside();

        data.aside().takeBackSoundLedger();

        assertThat(data.ledger()).doesNotExist();
    }

    @Test
    void oneThatCannotBeReadKeepsNoNodeFromStarting() throws IOException {
        Path current = data.aside().setLedgerAside().resolve("CURRENT");
        Files.delete(current);
        Files.createDirectory(current);

        data.mendTornLedger();

        assertThat(data.aside().hasDamagedLedger()).isTrue();
    }

    @Test
    void oneThatWasUnreadableIsTakenBackOnceItCanBeRead() throws IOException {
        RocksStore.open(data.ledger()).close();
        data.aside().setUnreadableLedgerAside();

        data.mendTornLedger();

        assertHolds(data.ledger(), BLOCKS);
    }

    private static void assertHolds(Path ledger, int blocks) {
        try (RocksStore store = RocksStore.open(ledger)) {
            for (int block = 0; block <= blocks; block++) {
                assertThat(store.get(Table.CHECKPOINT, block).isPresent()).isEqualTo(block < blocks);
            }
        }
    }
}
