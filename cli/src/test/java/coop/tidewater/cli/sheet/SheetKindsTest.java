package coop.tidewater.cli.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the cases of SheetCasesTest cannot show. */
class SheetKindsTest {
    private static final Dialect PLAIN = Dialect.of(Unit.CREDITS);

    private final Path file;

    SheetKindsTest(@TempDir Path folder) {
        file = folder.resolve("sheet.csv");
    }

    @Test
    void aScheduleOfSharesKeepsItsPayersAndHolds() throws IOException {
        Files.writeString(file, "account,hours,paid by,held\n1-95,6,2-92,yes\n3-89,,,\n2-92,4,0-98,no\n");
        assertThat(ScheduleSheet.ofShares(file, PLAIN, 10).lines())
                .containsExactly(
                        new ScheduleSheet.Line(
                                2, new Operation.Transfer(1, 6, ""), OptionalLong.of(2), Optional.of(true)),
                        new ScheduleSheet.Line(
                                4, new Operation.Transfer(2, 4, ""), OptionalLong.of(0), Optional.of(false)));
    }

    @Test
    void aScheduleRefusesTermsThatItDoesNotRead() throws IOException {
        Files.writeString(file, "account,hours,escrow\n1-95,6,yes\n");
        assertThatThrownBy(() -> ScheduleSheet.ofShares(file, PLAIN, 10)).hasMessageContaining("could mean 'held'");
        Files.writeString(file, "account,amount,payer\n1-95,6,2-92\n");
        assertThatThrownBy(() -> ScheduleSheet.read(file, PLAIN)).hasMessageContaining("could mean 'paid by'");
    }

    @Test
    void aMemberWithoutAnAccountIsLeftOutOfTheNames() throws IOException {
        Files.writeString(file, "name,account\nAnn,1-95\nBo,\n");
        assertThat(NameSheet.read(file, PLAIN)).isEqualTo(Map.of(1L, "Ann"));
    }

    @Test
    void formulasAreEvaluatedWhateverCollectorTheUserHasChosen() throws IOException, InterruptedException {
        var command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--class-path=" + System.getProperty("java.class.path"),
                        Reader.class.getName(),
                        "../web/test/sheets/formulas-with-stored-values.xlsx")
                .redirectErrorStream(true);
        command.environment().put("JAVA_TOOL_OPTIONS", "-XX:+UseG1GC");
        Process reader = command.start();
        String said = new String(reader.getInputStream().readAllBytes(), UTF_8);
        assertThat(reader.waitFor()).as(said).isZero();
    }

    static final class Reader {
        private Reader() {}

        public static void main(String[] arguments) throws IOException {
            Sheet.ofPayments(Path.of(arguments[0]), PLAIN);
        }
    }
}
