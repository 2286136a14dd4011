package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.ScheduleDraft;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A sheet of payments whose rows may also say who pays them, and whether they are held. */
public record ScheduleSheet(Path file, Unit unit, List<Line> lines) {
    /** Either is empty if its cell is. */
    public record Line(long number, Operation.Transfer payment, OptionalLong payer, Optional<Boolean> isHeld) {}

    public static ScheduleSheet read(Path file, Dialect dialect) throws IOException {
        var lines = new ArrayList<Line>();
        new SheetReader(file, Sheet.kindOfPayments(dialect), dialect, "nothing was sent").forEachRow(row -> {
            require(lines.size() < Schedule.MAX_ROWS, "a schedule has at most 65,536 rows");
            lines.add(termsIn(row).apply(Sheet.paymentIn(row)));
        });
        return checked(file, dialect, lines);
    }

    public static ScheduleSheet ofShares(Path file, Dialect dialect, long total) throws IOException {
        return checked(file, dialect, Sheet.shares(file, dialect, total, ScheduleSheet::termsIn));
    }

    private static Function<Operation.Transfer, Line> termsIn(SheetRow row) {
        long number = row.line();
        OptionalLong payer =
                row.text(Sheet.PAID_BY).isEmpty() ? OptionalLong.empty() : OptionalLong.of(row.account(Sheet.PAID_BY));
        Optional<Boolean> isHeld =
                row.text(Sheet.HELD).isEmpty() ? Optional.empty() : Optional.of(row.isYes(Sheet.HELD));
        return payment -> new Line(number, payment, payer, isHeld);
    }

    private static ScheduleSheet checked(Path file, Dialect dialect, List<Line> lines) {
        if (lines.isEmpty()) {
            throw new CommandException(file + " has no rows");
        }
        // A merged cell, or one that was not filled down, must not fall to whoever proposes it.
        if (lines.stream().anyMatch(line -> line.payer.isPresent())) {
            lines.stream().filter(line -> line.payer.isEmpty()).findFirst().ifPresent(line -> {
                throw new CommandException("nothing was sent, because line " + line.number + " of " + file
                        + " does not say who pays it, and others do");
            });
        }
        return new ScheduleSheet(file, dialect.unit(), lines);
    }

    public static ScheduleSheet ofOne(Operation.Transfer payment, Unit unit) {
        return new ScheduleSheet(
                Path.of("the command"), unit, List.of(new Line(1, payment, OptionalLong.empty(), Optional.empty())));
    }

    /** @param hold for the rows that say yes or, if none says either, for all */
    public List<ScheduleDraft.Row> rows(long owner, Optional<Escrow.Terms> hold) {
        boolean saysWhich = lines.stream().anyMatch(line -> line.isHeld.isPresent());
        if (saysWhich && hold.isPresent() != lines.stream().anyMatch(line -> line.isHeld.orElse(false))) {
            throw new CommandException(
                    hold.isPresent()
                            ? "no row of " + file + " is held, so leave --hold-through out"
                            : "say how long rows are held, with --hold-through");
        }
        return lines.stream()
                .map(line -> new ScheduleDraft.Row(
                        line.payer.orElse(owner), line.payment, hold.filter(_ -> line.isHeld.orElse(!saysWhich))))
                .toList();
    }

    /** Of what that payer pays outright, if anything. */
    public Optional<RunReview> review(Session session, ScheduleDraft draft, long payer) {
        List<Sheet.Row> own = IntStream.range(0, lines.size())
                .filter(place -> draft.rows().get(place).payer() == payer
                        && draft.rows().get(place).hold().isEmpty())
                .mapToObj(place -> new Sheet.Row(lines.get(place).number, lines.get(place).payment))
                .toList();
        var sheet = new Sheet(file, unit, own);
        return own.isEmpty()
                ? Optional.empty()
                : Optional.of(new RunReview(session, payer, sheet, sheet.asRun(draft.name())));
    }
}
