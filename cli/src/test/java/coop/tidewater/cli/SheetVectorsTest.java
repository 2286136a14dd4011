package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** The page reads the same files, in web/test/vectors.test.ts. */
class SheetVectorsTest {
    @TestFactory
    Stream<DynamicTest> sheets(@TempDir Path folder) {
        return JsonMapper.shared()
                .readTree(Path.of("../docs/vectors.json"))
                .get("sheets")
                .valueStream()
                .map(vector -> dynamicTest(vector.get("name").asString(), () -> {
                    byte[] given = HexFormat.of().parseHex(vector.get("given").asString());
                    assertThat(rowsOf(Files.write(folder.resolve("run.csv"), given)))
                            .isEqualTo(vector.get("result").asString());
                }));
    }

    private static String rowsOf(Path file) throws IOException {
        try {
            return Sheet.ofPayments(file).asRun("run").rows().stream()
                    .map(row -> row.recipient() + ": " + row.amount())
                    .collect(Collectors.joining(", "));
        } catch (CommandException e) {
            return "rejected";
        }
    }
}
