package coop.tidewater.cli.sheet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workbooks that are large, or made to exhaust their reader. Each is a sample of SheetCasesTest with other rows. */
class WorkbookLimitsTest {
    private static final Path SAMPLE = Path.of("../web/test/sheets/a-total-that-is-a-formula.xlsx");
    private static final String WORKSHEET = "xl/worksheets/sheet1.xml";

    private final Path file;

    WorkbookLimitsTest(@TempDir Path folder) {
        file = folder.resolve("run.xlsx");
    }

    @Test
    void aLongRunIsReadThoughItsFirstAmountHangsOnEveryRowBelow() throws IOException {
        int last = 20_001;
        write(rows(last, row -> payment(row, row == last ? "1" : "B" + (row + 1) + "+1", last + 1 - row)));
        assertThat(read()).hasSize(20_000).startsWith(20_000L).endsWith(1L);
    }

    @Test
    void aFormulaThatNeverEndsIsRefused() throws IOException {
        write(payment(2, "5+COUNTBLANK(F1:XFD1048575)*0+SUMPRODUCT(F1:XFD1048575)", 5));
        assertRefused("line 2: the formula in B2 takes too long");
    }

    @Test
    void aFormulaThatFillsTheMemoryIsRefused() throws IOException {
        String large = "REPT(\"a\",30000)";
        String larger = "SUBSTITUTE(%s,\"a\",%s)".formatted(large, large);
        write(payment(2, "LEN(SUBSTITUTE(%s,\"a\",%s))".formatted(larger, large), 5));
        assertRefused("line 2: the formula in B2 needs too much memory");
    }

    @Test
    void cellsInAFarColumnAreRefused() throws IOException {
        write(rows(2_000, row -> "<row r=\"%d\"><c r=\"XFD%d\"><v>1</v></c></row>".formatted(row, row)));
        assertRefused("it spreads over more than");
    }

    @Test
    void anArchiveThatUnderstatesItsSizeIsRefused() throws IOException {
        write(" ".repeat(1 << 20) + payment(2, "5", 5));
        byte[] bytes = Files.readAllBytes(file);
        int nameInDirectory = new String(bytes, ISO_8859_1).lastIndexOf(WORKSHEET);
        ByteBuffer directory = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int sizeBeforeTheName = 22;
        Files.write(
                file,
                directory.putInt(nameInDirectory - sizeBeforeTheName, 1_000).array());
        assertRefused(WORKSHEET + " is damaged");
        Files.write(
                file,
                directory.putInt(nameInDirectory - sizeBeforeTheName, 1 << 30).array());
        assertRefused("it unpacks to over 256 MB");
    }

    /** Damage to the archive's bytes never gets past its checksums, so this damages the XML. */
    @Test
    void aDamagedWorksheetIsReadOrRefusedAndNothingElse() throws IOException {
        var dice = new SplittableRandom(1);
        int rounds = Integer.getInteger("sheet.rounds", 1_000);
        int refused = 0;
        for (int round = 0; round < rounds; round++) {
            copy(xml -> {
                var text = new StringBuilder(xml.replaceAll("<f>[^<]*</f>", ""));
                String likely = "0123456789-ABZsebdE.";
                text.setCharAt(
                        dice.nextInt(text.indexOf("<sheetData>"), text.indexOf("</sheetData>")),
                        likely.charAt(dice.nextInt(likely.length())));
                return text.toString();
            });
            try {
                assertThat(read()).isNotEmpty();
            } catch (CommandException _) {
                refused++;
            }
        }
        assertThat(refused).isStrictlyBetween(0, rounds);
    }

    private static String rows(int last, IntFunction<String> row) {
        return IntStream.rangeClosed(2, last).mapToObj(row).collect(Collectors.joining());
    }

    private static String payment(int row, String formula, int stored) {
        return "<row r=\"%d\"><c t=\"inlineStr\"><is><t>#1-95</t></is></c><c><f>%s</f><v>%d</v></c></row>"
                .formatted(row, formula, stored);
    }

    private void write(String rows) throws IOException {
        copy(xml -> xml.substring(0, xml.indexOf("<row r=\"2\"")) + rows + xml.substring(xml.indexOf("</sheetData>")));
    }

    private void copy(UnaryOperator<String> worksheet) throws IOException {
        try (var sample = new ZipFile(SAMPLE.toFile());
                var out = new ZipOutputStream(Files.newOutputStream(file))) {
            for (ZipEntry part : Collections.list(sample.entries())) {
                String xml = new String(sample.getInputStream(part).readAllBytes(), UTF_8);
                out.putNextEntry(new ZipEntry(part.getName()));
                out.write((part.getName().equals(WORKSHEET) ? worksheet.apply(xml) : xml).getBytes(UTF_8));
            }
        }
    }

    private List<Long> read() throws IOException {
        return Sheet.ofPayments(file, Dialect.of(Unit.CREDITS)).asRun("run").rows().stream()
                .map(Operation.Transfer::amount)
                .toList();
    }

    private void assertRefused(String words) {
        assertThatThrownBy(this::read).isInstanceOf(CommandException.class).hasMessageContaining(words);
    }
}
