package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.store.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreLimitsTest {
    /** To reach either limit takes gigabytes or days, so this reads the settings that RocksDB says it runs with. */
    @ParameterizedTest
    @ValueSource(strings = {"max_open_files", "max_log_file_size"})
    void whatRocksDbLeavesUnboundedHasALimit(String setting, @TempDir Path folder) throws IOException {
        RocksStore.open(folder).close();
        assertThat(Files.readString(folder.resolve("LOG"))).containsPattern("Options." + setting + ": [1-9]");
    }
}
