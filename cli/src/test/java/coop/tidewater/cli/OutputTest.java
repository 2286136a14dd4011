package coop.tidewater.cli;

import java.time.ZoneOffset;
import java.time.YearMonth;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a command writes is proved, whole and harmless, or the command fails. */
@Timeout(300)
class OutputTest {
    private static SmallNetwork network;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
    }

    @AfterAll
    static void stop() {
        network.close();
    }

    @Test
    void aMonthThatHasNotBegunHasNoProvedBalances() throws IOException {
            YearMonth month = YearMonth.now(ZoneOffset.UTC).plusMonths(4);
            assertThat(new Terminal(network.folder)
                            .run("net", "statement alice --month " + month)
                            .output())
                    .doesNotContain(month + "-01T00:00:00Z,opening balance");
    }
}
