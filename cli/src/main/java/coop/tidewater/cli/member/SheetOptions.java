package coop.tidewater.cli.member;

import coop.tidewater.cli.sheet.Dialect;
import coop.tidewater.protocol.DecimalMark;
import coop.tidewater.protocol.Unit;
import java.nio.charset.Charset;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that reads a sheet. They say what a file may leave open. */
public final class SheetOptions {
    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            defaultValue = "UTF-8",
            description =
                    "That of a CSV file without a byte order mark, such as windows-1252 (default: ${DEFAULT-VALUE}).")
    private Charset encoding;

    @Option(
            names = "--decimal-mark",
            paramLabel = "point|comma",
            description = "For a sheet whose amounts do not show it.")
    private @Nullable DecimalMark mark;

    public Dialect in(Unit unit) {
        return new Dialect(unit, encoding, Optional.ofNullable(mark));
    }
}
