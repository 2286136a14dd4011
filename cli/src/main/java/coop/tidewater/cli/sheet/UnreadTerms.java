package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The unread columns of a sheet of payments that may say that a row is held, or that somebody else pays it. The sheet is refused
 * unless each of their cells clearly says neither. web/src/sheet/terms.ts is its twin.
 */
final class UnreadTerms {
    private record Hint(Column column, Pattern heading, Pattern harmless) {
        Hint(Column column, String heading, String harmless) {
            this(column, Pattern.compile(heading), Pattern.compile(harmless, Pattern.CASE_INSENSITIVE));
        }
    }

    private record Watched(int place, Hint hint) {}

    private static final List<Hint> HINTS = List.of(
            new Hint(
                    Sheet.HELD,
                    "(is|tobe|payment|amount)?(on|in)?(held|hold(?!er|ing)).*|.*escrow.*|release(d?on|date|day)",
                    "(no|n|false|0|-)?"),
            new Hint(Sheet.HELD, "(payment)?(status|state|type)|action", "(?s)(?!.*\\b(hold|held|escrow)).*"),
            // "From" may also be the first day of a period.
            new Hint(
                    Sheet.PAID_BY,
                    "(?!tax).*payer.*|(paid|pay|payable|funded)(by|from).*|from|sender.*|accountfrom|(from|debit|source|paying|sending)account.*",
                    "(-|\\d+([-/.])\\d+\\2\\d+|\\d\\d?:\\d\\d)?"));

    private final SheetLine header;
    private final List<Watched> watched = new ArrayList<>();

    UnreadTerms(SheetKind kind, SheetLine header, List<Integer> read) {
        this.header = header;
        List<String> folded = header.asHeadings();
        for (Hint hint : HINTS) {
            for (int place = 0; kind.columns().contains(hint.column) && place < folded.size(); place++) {
                if (!read.contains(place)
                        && hint.heading.matcher(folded.get(place)).matches()) {
                    watched.add(new Watched(place, hint));
                }
            }
        }
    }

    void requireNoneIn(SheetLine line) {
        for (Watched one : watched) {
            String name = one.hint.column.name();
            require(
                    !line.hasFormulaAt(one.place)
                            && one.hint.harmless.matcher(line.cell(one.place)).matches(),
                    "the column '" + header.cell(one.place) + "' is not read, but could mean '" + name + "': call it '"
                            + name + "' if it does, and otherwise 'note'");
        }
    }
}
