package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.cli.demo.NodeProcesses;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.protocol.crypto.Hash;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** In a process of its own, since the standard output keeps its errors to itself. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "statement alice",
                "link invite Dana --as steward",
                "pay bob 1 --as alice --sign-only",
                "key code bob"
            })
    @EnabledOnOs(OS.LINUX)
    void aResultThatCouldNotBeWrittenIsAFailure(String line) throws Exception {
        Process command = network.process(line)
                .redirectOutput(new File("/dev/full"))
                .redirectError(Redirect.PIPE)
                .start();
        assertThat(command.getErrorStream()).asString(UTF_8).contains("could not be written");
        assertThat(command.waitFor()).isEqualTo(1);
    }

    @Test
    void noReferenceBecomesAFormulaInSuchASpreadsheet() throws IOException {
        network.succeeds("pay alice 1 --as bob --reference thanks;=cmd|'/Ccalc'!A0;");

        assertThat(network.succeeds("statement alice").lines().flatMap(line -> Stream.of(line.split(";"))))
                .noneMatch(cell -> cell.startsWith("="));
    }

    @Test
    void aGarbledReferenceIsNotSigned() throws IOException {
        assertThat(network.fails("space post 0 M\ufffd\ufffdrz --as alice")).contains("LANG");
        assertThat(network.fails("pay bob 1 --reference M\ufffd\ufffdrz --as alice"))
                .contains("LANG");
    }

    @Test
    void aTextThatBeginsLikeAnOptionIsBadUsage() {
        assertThat(new Terminal(network.folder)
                        .run("net", "space post 0 -have --as alice")
                        .exitCode())
                .isEqualTo(2);
    }

    @Test
    void aStatementIsSavedBehindASymbolicLink() throws IOException {
        Path books = Files.writeString(network.folder.resolve("books.csv"), "position,time,last month's");
        Files.createSymbolicLink(network.folder.resolve("link.csv"), books);
        network.succeeds("statement bob --out @link.csv");
        assertThat(books).content().contains("closing balance");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFileThatTheOutputIsAppendedToIsNotReplaced() throws Exception {
        Path year = Files.writeString(network.folder.resolve("year.csv"), "earlier lines");
        Process command = network.process("statement bob --out /dev/stdout")
                .redirectOutput(Redirect.appendTo(year.toFile()))
                .start();
        assertThat(command.waitFor()).isEqualTo(1);
        assertThat(year).hasContent("earlier lines");
    }

    @Test
    void upTakesNoOtherNetworksNodesForItsOwn() throws IOException {
        var own = new Wallet.Network(Hash.ZERO, network.wallet().network().nodes());
        try (var processes = new NodeProcesses(List.of())) {
            assertThatThrownBy(() -> processes.awaitServing(own)).hasMessageContaining("another network");
        }
    }
}
