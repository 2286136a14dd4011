package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.YearMonth;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a member takes away: exports and statements. */
@Timeout(300)
class SavedFilesTest {
    @Test
    void anExportHasARecordThatWasPaidFor(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("record put 0 hall/18 Choir --pay bob 20 --as alice");
            network.succeeds("pay bob 5 --as alice");
            network.succeeds("member export alice @alice.zip");
            try (var zip = FileSystems.newFileSystem(folder.resolve("alice.zip"))) {
                assertThat(Files.readString(zip.getPath("actions.txt")))
                        .contains("hall/18")
                        .doesNotContain("5 credits");
            }
        }
    }

    @Test
    void anAccountThatLooksLikeAMonthIsMarkedAndAnOlderFileStillVerifies(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("pay bob 5 --as alice");
            network.succeeds("statement alice --out @all.csv");
            Path file = folder.resolve("all.csv");
            String saved = Files.readString(file);
            assertThat(saved).contains(",paid,#1-95,");
            network.succeeds("verify @all.csv");
            Files.writeString(file, saved.replace("#1-95", "1-95"));
            network.succeeds("verify @all.csv");
            Files.writeString(file, saved.replace("#1-95", "2-92"));
            assertThat(network.fails("verify @all.csv")).contains("NOT valid");
        }
    }

    @Test
    void anOfxFileHasWholeHoursAndAnOlderOneStillVerifies(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder, true)) {
            String saving = "statement alice --out @month.ofx --month " + YearMonth.now(ZoneId.of("Asia/Kolkata"));
            assertThat(network.process(saving, "-Duser.timezone=Asia/Kolkata")
                            .start()
                            .waitFor())
                    .isZero();
            Path file = folder.resolve("month.ofx");
            String saved = Files.readString(file);
            String start = "01003000.000[+06]";
            assertThat(saved).contains(start);
            network.succeeds("verify @month.ofx");
            Files.writeString(file, saved.replace(start, "01000000.000[+05.30]"));
            network.succeeds("verify @month.ofx");
            Files.writeString(file, saved.replace(start, "01000000.000[+05.45]"));
            assertThat(network.fails("verify @month.ofx")).contains("NOT valid");
        }
    }
}
