package coop.tidewater.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class RocksFolderTest {
    /** With RocksDB's own options this ends in a segmentation fault, once the manifest names a log that is closed and still needed. */
    @Test
    void aListingThatFailedOnceIsTriedAgain(@TempDir Path folder) throws RocksDBException {
        try (RocksStore store = RocksStore.open(folder)) {
            store.write(List.of(
                    new Run.Builder(Table.CHECKPOINT).add(0, new byte[1]).build()));
            for (int megabyte = 0; megabyte < 40; megabyte++) {
                store.write(List.of(new Run.Builder(Table.SPACES)
                        .add(megabyte, new byte[1 << 20])
                        .build()));
            }
            store.sync();
            assertThat(store.writeStalls()).isBetween(Duration.ZERO, Duration.ofMinutes(1));
        }

        assertThat(RocksFolder.listAfterAFailure(folder)).isEqualTo(RocksFolder.familyNames(folder));
    }

    /** Version 1's store is frozen, and has its own copy of the tracking of logs. */
    @Test
    void onlyOneClassMakesOptionsForOpening() throws IOException {
        var making = Pattern.compile("new (DB)?Options\\(|getDBOptionsFromProps");
        for (String module : List.of("ledger", "node", "cli")) {
            try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    String source = Files.readString(file);
                    assertThat(source.contains("org.rocksdb")
                                    && making.matcher(source).find())
                            .as(file.toString())
                            .isEqualTo(file.endsWith("RocksOptions.java"));
                }
            }
        }
    }

    @Test
    void anOlderReleaseKnowsEveryTableUntilACardIsWritten(@TempDir Path folder) {
        try (RocksStore store = RocksStore.open(folder)) {
            store.write(List.of(new Run.Builder(Table.CARDS).build()));
            store.clear(Table.CARDS);
            assertThat(store.get(Table.CARDS, 0)).isEmpty();
        }
        assertThat(RocksFolder.familiesIn(folder)).doesNotContain(Table.CARDS.name());

        try (RocksStore store = RocksStore.open(folder)) {
            store.write(List.of(Run.of(Table.CARDS, 0, new byte[] {7})));
        }

        try (RocksStore store = RocksStore.open(folder)) {
            assertThat(store.get(Table.CARDS, 0)).contains(new byte[] {7});
            assertThat(store.get(Table.FORMAT_2, 0)).isEmpty();
        }
    }
}
