package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import coop.tidewater.cli.sheet.Dialect;
import coop.tidewater.cli.sheet.RegisterSheet;
import coop.tidewater.cli.sheet.RentSheet;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.protocol.DecimalMark;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Item;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The TypeScript library reads the same files, in web/test/sheet.test.ts. */
class SheetCasesTest {
    private static final Path CASES = Path.of("../web/test/sheets");

    private final List<JsonNode> cases = JsonMapper.shared()
            .readTree(CASES.resolve("cases.json"))
            .valueStream()
            .toList();
    private final Path file;

    SheetCasesTest(@TempDir Path folder) {
        this.file = folder.resolve("run.csv");
    }

    @TestFactory
    Stream<DynamicTest> sheets() {
        return cases.stream()
                .map(sheet -> dynamicTest(sheet.get("name").asString(), () -> {
                    if (sheet.has("rows")) {
                        assertThat(read(bytesOf(sheet), sheet))
                                .isEqualTo(sheet.get("rows").asString());
                    } else {
                        assertThatThrownBy(() -> read(bytesOf(sheet), sheet), "%s", sheet)
                                .isInstanceOf(CommandException.class)
                                .hasMessageContaining(sheet.get("refusal").asString());
                    }
                }));
    }

    @Test
    void aDamagedSheetIsReadOrRefusedAndNothingElse() throws IOException {
        var dice = new SplittableRandom(1);
        byte[] likely = "\",;\n\r\t0-.# ".getBytes(UTF_8);
        int rounds = Integer.getInteger("sheet.rounds", 3_000);
        int refused = 0;
        for (int round = 0; round < rounds; round++) {
            JsonNode sheet = cases.get(dice.nextInt(cases.size()));
            byte[] bytes = bytesOf(sheet);
            for (int slips = dice.nextInt(1, 4); slips > 0; slips--) {
                bytes[dice.nextInt(bytes.length)] =
                        dice.nextBoolean() ? likely[dice.nextInt(likely.length)] : (byte) dice.nextInt();
            }
            try {
                assertThat(read(bytes, sheet)).isNotEmpty();
            } catch (CommandException _) {
                refused++;
            }
        }
        assertThat(refused).isStrictlyBetween(0, rounds);
    }

    @Test
    void aBatchOfTheLongestRowsFitsInAnActionAndKeepsItsReferences() {
        var row = new Operation.Transfer(Long.MAX_VALUE, Long.MAX_VALUE, "r".repeat(Payment.MAX_REFERENCE_BYTES));
        var run = new PaymentRun("n".repeat(RunId.MAX_NAME_BYTES), Collections.nCopies(RunId.BATCH_ROWS, row));
        byte[] signed = Action.sign(
                        Hash.ZERO, Long.MAX_VALUE, SigningKey.generate(), 1L << 40, Long.MAX_VALUE, run.batch(0))
                .bytes();
        int longestPathAndCounts = 14 * 32 + 16;
        assertThat(signed.length + longestPathAndCounts).isLessThan(Item.MAX_BYTES);
        var batch = (Operation.PayBatch) Action.of(signed).operation();
        assertThat(batch.payment(7, 255))
                .isEqualTo(run.payment(7, 255))
                .extracting(Payment::reference)
                .isEqualTo(row.reference());
    }

    private static byte[] bytesOf(JsonNode sheet) throws IOException {
        return sheet.has("file")
                ? Files.readAllBytes(CASES.resolve(sheet.get("file").asString()))
                : sheet.get("text")
                        .asString()
                        .getBytes(Charset.forName(sheet.path("encoding").asString("utf-8")));
    }

    private String read(byte[] bytes, JsonNode sheet) throws IOException {
        var dialect = new Dialect(
                sheet.has("decimals") ? Unit.named("EUR", sheet.get("decimals").asInt()) : Unit.CREDITS,
                Charset.forName(sheet.path("told").path("encoding").asString("utf-8")),
                sheet.path("told")
                        .optional("decimalMark")
                        .map(mark -> mark.asString().equals(".") ? DecimalMark.POINT : DecimalMark.COMMA));
        if (sheet.has("isRegister")) {
            return RegisterSheet.read(Files.write(file, bytes), dialect).rows().stream()
                    .map(row -> row.name() + ": " + row.balance() + " " + row.creditLimit())
                    .collect(Collectors.joining(", "));
        }
        Files.write(file, bytes);
        if (sheet.has("isRents")) {
            return RentSheet.read(file, dialect).stream()
                    .map(row -> row.tenant() + ": " + row.amount())
                    .collect(Collectors.joining(", "));
        }
        Sheet payments = sheet.has("share")
                ? Sheet.ofShares(file, dialect, sheet.get("share").asLong())
                : Sheet.ofPayments(file, dialect);
        return payments.asRun("run").rows().stream()
                .map(row -> (row.recipient() + ": " + row.amount() + " " + row.reference()).strip())
                .collect(Collectors.joining(", "));
    }
}
