package coop.tidewater.cli.member;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import picocli.CommandLine;

/** Reads a time that is typed, as milliseconds since 1970. */
public final class TypedTime implements CommandLine.ITypeConverter<Long> {
    static final String HELP = "like 2027-03-01T18:00 in this machine's time zone, or a day, to its end";

    @Override
    public Long convert(String typed) {
        try {
            String iso = typed.strip().replace(' ', 'T');
            LocalDateTime time = iso.contains("T")
                    ? LocalDateTime.parse(iso)
                    : LocalDate.parse(iso).plusDays(1).atStartOfDay();
            return Math.max(1, time.atZone(ZoneId.systemDefault()).toInstant().toEpochMilli());
        } catch (DateTimeException | ArithmeticException _) {
            throw new CommandLine.TypeConversionException("'" + typed + "' is not a time " + HELP);
        }
    }
}
