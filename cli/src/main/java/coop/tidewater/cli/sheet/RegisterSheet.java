package coop.tidewater.cli.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.MemberRegister;
import coop.tidewater.client.RegisterInviter;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.wire.MalformedException;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A co-op's list of people, with all of its columns, since a mail merge needs their addresses too. web/src/sheet.ts reads the same.
 *
 * @param cells by row
 */
public record RegisterSheet(List<MemberRegister.Row> rows, List<String> headings, List<List<String>> cells) {
    static final Column NAME =
            Column.required("name", "membername", "fullname", "member", "lastname", "surname", "familyname");
    static final Column FIRST_NAME = Column.optional(
            List.of("firstname", "givenname", "forename", "firstnames", "givennames", "forenames"), List.of());
    static final Column SURNAME = Column.optional(List.of("surname", "lastname", "familyname"), List.of());
    private static final Column BALANCE = Column.optional(
            List.of("balance", "openingbalance", "credits", "amount"),
            List.of(
                    ".*(balance|amount|saldo|solde|debt|arrears|(brought|carried)forward).*|owe[ds]|credit|debits?",
                    "(in)?(eur|euros?|gbp|usd|chf|pounds|dollars)|\\(?\\p{Sc}\\)?"));
    private static final Column LIMIT =
            Column.optional(List.of("limit", "creditlimit"), List.of(".*(limit|overdraft).*"));

    private static final Pattern NEGATIVE_NUMBER = Pattern.compile("-[\\d.,]+");

    public static RegisterSheet read(Path file, Dialect dialect) throws IOException {
        var sheet = new RegisterSheet(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        SheetKind kind = SheetKind.of(
                        NAME,
                        FIRST_NAME,
                        SURNAME,
                        BALANCE.in(dialect.unit()).orPerhaps(dialect.unit()),
                        LIMIT.in(dialect.unit()))
                .summing(BALANCE);
        var seen = new HashSet<List<String>>();
        new SheetReader(file, kind, dialect, "nothing was sent").forEachRow(row -> {
            if (sheet.headings.isEmpty()) {
                sheet.headings.addAll(row.headings());
            }
            sheet.rows.add(new MemberRegister.Row(
                    nameIn(row), row.amountOrZero(BALANCE), row.amountOrZero(LIMIT), row.otherCells()));
            sheet.cells.add(row.cells());
            MalformedException.require(
                    sheet.rows.getLast().balance() == 0 || seen.add(sheet.cells.getLast()),
                    "an earlier row is the very same: remove one, or tell them apart in another column");
        });
        if (sheet.rows.isEmpty()) {
            throw new CommandException(file + " has no rows");
        }
        return sheet;
    }

    static String nameIn(SheetRow row) {
        String first = row.text(FIRST_NAME);
        String name = row.text(NAME);
        String last = row.text(SURNAME);
        boolean isOnlyTheSurname = name.equals(last);
        String whole = ((holds(name, first) && !name.equals(first) && !isOnlyTheSurname ? "" : first) + " " + name + " "
                        + (holds(name, last) ? "" : last))
                .strip();
        MalformedException.require(whole.codePoints().anyMatch(Character::isLetter), "it has no name");
        return Normalizer.normalize(whole, Normalizer.Form.NFC);
    }

    private static boolean holds(String name, String part) {
        return wordsOf(name).contains(wordsOf(part));
    }

    private static String wordsOf(String name) {
        return " " + name.toLowerCase(Locale.ROOT).replace(',', ' ') + " ";
    }

    /** The links are secrets, so only its owner can read the file. Word processors need the byte order mark. */
    public void writeWithLinks(Path file, List<RegisterInviter.Invited> invited, String page) throws IOException {
        WholeFile.write(file, draft -> {
            try (Writer out = Files.newBufferedWriter(draft, UTF_8);
                    CsvWriter csv = CsvWriter.builder().build(out.append('\ufeff'))) {
                csv.writeRecord(record(headings, "ledger account", "invitation", "link"));
                for (int row = 0; row < rows.size(); row++) {
                    RegisterInviter.Invited one = invited.get(row);
                    csv.writeRecord(record(
                            cells.get(row),
                            AccountName.inCell(one.account()),
                            Words.of(one.status()),
                            one.link().map(link -> link.format(page)).orElse("")));
                }
            }
        });
    }

    private static List<String> record(List<String> given, String... added) {
        return Stream.concat(
                        given.stream()
                                .map(cell ->
                                        NEGATIVE_NUMBER.matcher(cell).matches() ? cell : StatementFormat.inert(cell)),
                        Stream.of(added))
                .toList();
    }
}
