package coop.tidewater.cli.member;

import coop.tidewater.cli.sheet.NameSheet;
import coop.tidewater.protocol.Unit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The option of every export that can show who has each account. */
final class NamesOption {
    @Option(
            names = "--names",
            paramLabel = "SHEET",
            description =
                    "Add each account's name from this sheet, with the columns account and name. It is sent nowhere.")
    private @Nullable Path file;

    @Mixin
    private SheetOptions saved;

    Optional<Map<Long, String>> read() throws IOException {
        return file == null ? Optional.empty() : Optional.of(NameSheet.read(file, saved.in(Unit.CREDITS)));
    }
}
