package coop.tidewater.cli.member;

import coop.tidewater.cli.sheet.ScheduleSheet;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.protocol.Unit;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that pays, approves, schedules or bills a sheet's amounts. */
final class PaymentSheetOptions {
    @Mixin
    private SheetOptions saved;

    @Option(
            names = "--share",
            paramLabel = "TOTAL",
            description = "Divide this exactly by the sheet's column weight, hours, shares, area or patronage.")
    private @Nullable String total;

    Sheet read(Path file, Unit unit) throws IOException {
        return total == null
                ? Sheet.ofPayments(file, saved.in(unit))
                : Sheet.ofShares(file, saved.in(unit), unit.parse(total));
    }

    ScheduleSheet readSchedule(Path file, Unit unit) throws IOException {
        return total == null
                ? ScheduleSheet.read(file, saved.in(unit))
                : ScheduleSheet.ofShares(file, saved.in(unit), unit.parse(total));
    }

    /** For a single amount. */
    void requireNoTotal() {
        if (total != null) {
            throw new CommandException("--share is for a sheet, not a single amount");
        }
    }
}
