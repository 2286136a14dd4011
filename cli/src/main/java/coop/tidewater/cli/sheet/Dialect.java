package coop.tidewater.cli.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.DecimalMark;
import coop.tidewater.protocol.Unit;
import java.nio.charset.Charset;
import java.util.Optional;

/**
 * What a sheet does not say about itself.
 *
 * @param encoding of a text without a byte order mark
 * @param mark if it is empty, the column of amounts must show it wherever that matters
 */
public record Dialect(Unit unit, Charset encoding, Optional<DecimalMark> mark) {
    public static Dialect of(Unit unit) {
        return new Dialect(unit, UTF_8, Optional.empty());
    }

    /** That of the files which the command itself writes. */
    public static Dialect own(Unit unit) {
        return new Dialect(unit, UTF_8, Optional.of(DecimalMark.POINT));
    }
}
