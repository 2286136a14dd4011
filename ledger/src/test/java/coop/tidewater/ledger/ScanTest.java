package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.store.FoundingFiles;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.wire.Decoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A long table is read by several threads, which its visitor must not be able to tell. */
class ScanTest {
    private static final long[] MANY = LongStream.range(0, 300_000).toArray();

    @TempDir
    Path folder;

    @Test
    void everyRecordIsVisitedOnceAndInOrderWhateverTheGaps() {
        long[] keys = LongStream.concat(Arrays.stream(MANY).skip(5), LongStream.of(1L << 20, 1L << 50))
                .toArray();
        try (Store store = RocksStore.open(folder)) {
            assertThat(scan(store, 0)).isEmpty();
            store.write(List.of(records(keys, 0)));
            try (Store.View _ = store.view()) {
                store.write(List.of(records(keys, 1)));
                assertThat(scan(store, 1)).isEqualTo(keys);
            }
        }
    }

    @Test
    void deletedRecordsAreNotVisitedEvenIfTheyFilledWholePieces() {
        LongPredicate isDeleted = key -> key == 0 || (key >= 30_000 && key < 100_000) || key >= 290_000;
        var deletions = new Run.Builder(Table.ACCOUNTS);
        Arrays.stream(MANY).filter(isDeleted).forEach(key -> deletions.add(key, new byte[0]));
        try (Store store = RocksStore.open(folder)) {
            store.write(List.of(records(MANY, 0)));
            store.write(List.of(deletions.build()));

            assertThat(scan(store, 0))
                    .isEqualTo(Arrays.stream(MANY).filter(isDeleted.negate()).toArray());
        }
    }

    @Test
    void theFirstKeyFromAnyOtherIsFoundAcrossGapsAndDeletedRecords() {
        try (Store store = RocksStore.open(folder)) {
            assertThat(store.firstKeyFrom(Table.ACCOUNTS, 0)).isEmpty();
            store.write(List.of(records(new long[] {5, 300, 1L << 40}, 0)));
            store.write(List.of(Run.of(Table.ACCOUNTS, 300, new byte[0])));

            assertThat(store.firstKeyFrom(Table.ACCOUNTS, 5)).hasValue(5);
            assertThat(store.firstKeyFrom(Table.ACCOUNTS, 6)).hasValue(1L << 40);
            assertThat(store.firstKeyFrom(Table.ACCOUNTS, (1L << 40) + 1)).isEmpty();
        }
    }

    /** It must neither pass for a short table, nor for damage, for which a node would set its ledger aside. */
    @Test
    void closingTheStoreUnderItsReadersFailsTheScan() {
        try (Store store = RocksStore.open(folder)) {
            store.write(List.of(records(MANY, 0)));

            assertThatThrownBy(() -> store.scan(Table.ACCOUNTS, _ -> store.close()))
                    .isInstanceOfSatisfying(
                            StoreException.class, e -> assertThat(e.isDamage()).isFalse());
        }
    }

    @Test
    void aVisitorThatGivesUpIsHeardAndLeavesTheStoreUsable() {
        var refusal = new IllegalStateException();
        try (Store store = RocksStore.open(folder)) {
            store.write(List.of(records(MANY, 0)));
            assertThatThrownBy(() -> store.scan(Table.ACCOUNTS, _ -> {
                        throw refusal;
                    }))
                    .isSameAs(refusal);
            assertThat(scan(store, 0)).isEqualTo(MANY);
        }
    }

    @Test
    void aChangedByteInTheMiddleIsReportedAsDamage() throws IOException {
        FoundingFiles founding = FoundingFiles.create(folder.resolve("founding"));
        founding.write(records(MANY, 0));
        founding.write(Run.of(Table.CHECKPOINT, 0, new byte[1]));
        try (Store store = foundedFrom(founding);
                Stream<Path> files = Files.list(founding.folder())) {
            Path accounts = files.sorted().findFirst().orElseThrow(); // The store has it as a hard link.
            byte[] bytes = Files.readAllBytes(accounts);
            bytes[bytes.length / 2] ^= 1;
            Files.write(accounts, bytes);

            assertThatThrownBy(() -> scan(store, 0))
                    .isInstanceOfSatisfying(
                            StoreException.class, e -> assertThat(e.isDamage()).isTrue());
            // Whatever the reader makes of it, the writer hears of it.
            assertThatThrownBy(() -> store.write(List.of(Run.of(Table.BLOCK_HEADERS, 1, new byte[1]))))
                    .isInstanceOfSatisfying(
                            StoreException.class, e -> assertThat(e.isDamage()).isTrue());
        }
    }

    @Test
    void soIsAManifestThatIsMissing() throws IOException {
        RocksStore.open(folder).close();
        Files.writeString(folder.resolve("CURRENT"), "MANIFEST-999999\n");

        assertThatThrownBy(() -> RocksStore.open(folder))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.isDamage()).isTrue());
    }

    /** RocksDB opens only a few of its files at the start, and misses any other when it first reads it. */
    @Test
    void soIsAnyFileOfATableThatIsMissingOrCutShort(@TempDir Path copies) throws IOException {
        // RocksDB rewrites the staged ones' files whenever it likes.
        var written = EnumSet.complementOf(EnumSet.of(Table.STAGED_PIECES, Table.STAGED_TREE_PAGES));
        try (Store store = RocksStore.open(folder)) {
            written.forEach(table -> store.write(List.of(Run.of(table, 1, new byte[1]))));
        }
        RocksStore.open(folder).close();
        List<Path> files;
        try (Stream<Path> listed = Files.list(folder)) {
            files = listed.filter(file -> !file.toString().endsWith(".so")).toList();
        }
        List<Path> tables =
                files.stream().filter(file -> file.toString().endsWith(".sst")).toList();

        assertThat(tables).hasSameSizeAs(written);
        for (Path table : tables) {
            Path copy = Files.createTempDirectory(copies, "ledger");
            for (Path file : files) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
            Files.delete(copy.resolve(table.getFileName()));
            assertReadingEveryTableFindsDamage(copy);
            Files.write(copy.resolve(table.getFileName()), Arrays.copyOf(Files.readAllBytes(table), 100));
            assertReadingEveryTableFindsDamage(copy);
        }
    }

    private static void assertReadingEveryTableFindsDamage(Path ledger) {
        assertThatThrownBy(() -> {
                    try (Store store = RocksStore.open(ledger)) {
                        Stream.of(Table.values()).forEach(table -> store.scan(table, _ -> {}));
                    }
                })
                .isInstanceOfSatisfying(
                        StoreException.class,
                        e -> assertThat(e.isDamage()).as(e.getMessage()).isTrue());
    }

    private Store foundedFrom(FoundingFiles founding) {
        RocksStore store = RocksStore.open(folder.resolve("store"));
        store.foundFrom(founding);
        return store;
    }

    private static Run records(long[] keys, int version) {
        var run = new Run.Builder(Table.ACCOUNTS);
        Arrays.stream(keys).forEach(key -> run.add(key, out -> out.varint(key + version)));
        return run.build();
    }

    /** The keys visited, each of which must have that version's value. */
    private static long[] scan(Store store, int version) {
        Thread caller = Thread.currentThread();
        var keys = new ArrayList<Long>();
        store.scan(Table.ACCOUNTS, piece -> {
            assertThat(Thread.currentThread()).isSameAs(caller);
            for (int i = 0; i < piece.size(); i++) {
                long value = Decoder.whole(piece.value(i), Decoder::varint);
                assertThat(value).isEqualTo(piece.key(i) + version);
                keys.add(piece.key(i));
            }
        });
        return keys.stream().mapToLong(Long::longValue).toArray();
    }
}
