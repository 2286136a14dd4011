package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The unread columns that may hold the amounts that are meant, or their signs. A heading only raises the doubt. The sheet is refused
 * if a cell below it would make a difference. web/src/sheet/rivals.ts is its twin.
 */
final class RivalColumns {
    /** Beside one of these, "Credits" may be a bookkeeper's word, and not the unit. */
    private static final Pattern BESIDE_CREDITS = Pattern.compile(".*(amount|balance).*|debits?");

    /** What else a register says of its members in money. */
    private static final Pattern OTHER_THAN_A_BALANCE = Pattern.compile(
            "(shares?|rent|fees?|dues|deposit|subscription|limit|directdebit|(week|month|year)ly\\p{L}*|annual\\p{L}*)amount");

    /** By the column that is read, the headings that may be another version of it, as "New rent" is. Words below them are none. */
    private static final Map<String, Pattern> VERSIONS = Map.of(
            "credits",
                    Pattern.compile(
                            "(?!.*(gross|tax|vat|fee|deduct|withheld|discount|previous|last|old|todate|ytd)).*(amount|credits).*"),
            "rent", Pattern.compile("(?!old|previous|last|.*(arrears|deposit|day$|date$|ref)).*(?<!cur|pa|ffe)rent.*"),
            "weight",
                    Pattern.compile(
                            "(?!.*(holder|code$|date$|price|certificate)).*(weight|hours|share|area|patronage|percent).*"));

    /** A column that says which amounts are debts. */
    private static final Pattern SIGNS = Pattern.compile("drcr|crdr|debitcredit|creditdebit");

    private static final Pattern DEBIT = Pattern.compile("d|dr|debit");
    private static final Pattern CREDIT = Pattern.compile("(c|cr|credit)?");
    private static final Pattern NO_AMOUNT = Pattern.compile(
            "(?i)(yes|y|no|n|true|false)?|\\d+[-. ]+\\p{L}+[-., ]+\\d+|\\d+([-/])\\d+\\2\\d+.*|\\d\\d?\\.\\d\\d?\\.\\d+");

    private final SheetLine header;
    private final int amounts;
    private final List<Integer> rivals = new ArrayList<>();
    private final List<Integer> versions = new ArrayList<>();
    private final List<Integer> signs = new ArrayList<>();
    private Optional<String> complaint = Optional.empty();

    /** @param amounts the place of the column that is read, or -1 */
    RivalColumns(SheetKind kind, SheetLine header, int amounts) {
        this.header = header;
        this.amounts = amounts;
        List<String> folded = header.asHeadings();
        for (int place = 0; amounts >= 0 && place < folded.size(); place++) {
            if (SIGNS.matcher(folded.get(place)).matches()) {
                signs.add(place);
            } else if (place != amounts && isRival(kind, folded.get(amounts), folded.get(place))) {
                rivals.add(place);
            } else if (place != amounts && isVersion(kind, folded.get(place))) {
                versions.add(place);
            }
        }
    }

    private static boolean isRival(SheetKind kind, String own, String heading) {
        Column read = kind.summed().orElseThrow();
        if (kind.isRegister() && OTHER_THAN_A_BALANCE.matcher(heading).matches()) {
            return false;
        }
        return (own.startsWith("credits") && BESIDE_CREDITS.matcher(heading).matches())
                || (!own.startsWith(read.name()) && read.doubtful().stream().anyMatch(heading::matches));
    }

    private static boolean isVersion(SheetKind kind, String heading) {
        Pattern versions = VERSIONS.get(kind.summed().orElseThrow().name());
        return versions != null && versions.matcher(heading).matches();
    }

    void note(SheetLine line, long amount) {
        for (int place : signs) {
            String sign = Column.fold(line.cell(place));
            if (amount != 0
                    && (line.hasFormulaAt(place)
                            || !(amount < 0 ? DEBIT : CREDIT).matcher(sign).matches())) {
                complain("the column '" + header.cell(place)
                        + "' is not read: write each debt with a minus, and remove it");
            }
        }
        rivals.forEach(place -> compare(line, place));
        for (int place : versions) {
            if (line.hasFormulaAt(place) || line.cell(place).chars().anyMatch(Character::isDigit)) {
                compare(line, place);
            }
        }
    }

    private void compare(SheetLine line, int place) {
        String cell = line.cell(place);
        if (line.hasFormulaAt(place) || !(NO_AMOUNT.matcher(cell).matches() || cell.equals(line.cell(amounts)))) {
            complain("'" + header.cell(amounts) + "' and '" + header.cell(place)
                    + "' could both be the amount: rename the one that is not");
        }
    }

    private void complain(String words) {
        complaint = complaint.or(() -> Optional.of("line " + header.number() + ": " + words));
    }

    void requireNone() {
        require(complaint.isEmpty(), complaint.orElse(""));
    }
}
