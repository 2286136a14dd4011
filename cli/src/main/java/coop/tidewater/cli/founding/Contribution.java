package coop.tidewater.cli.founding;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.founding.FoundingSheet.Subject;
import coop.tidewater.cli.sheet.Column;
import coop.tidewater.cli.sheet.Dialect;
import coop.tidewater.cli.sheet.StatementFormat;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Role;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;

/**
 * What one co-op brings to a founding: its sheets, with labels in the place of its members' names. It keeps a copy of them, to see
 * that the shared ones are unchanged, and the names by their keys.
 *
 * @param home the co-op's own folder
 */
public record Contribution(Path home, int coop) {
    private Path keptFolder() {
        return home.resolve("contributed");
    }

    private Path namesFile() {
        return keptFolder().resolve("names.csv");
    }

    /** Not in {@code founded/}, which newcomers copy. */
    Path accountsFile() {
        return home.resolve("accounts.csv");
    }

    /** Replaces what the co-op has contributed before, and says what it has shared. Nothing is written unless all is in order. */
    public String share(Path source, Dialect dialect, SharedFolder shared) throws IOException {
        require(
                !source.toRealPath().startsWith(shared.path().toRealPath()),
                "keep the sheets that have names outside the shared folder");
        List<FoundingSheet> sheets = FoundingSheet.allIn(source);
        require(
                sheets.stream().anyMatch(sheet -> sheet.subject() == Subject.MEMBERS),
                source + " holds no members.csv or members.xlsx");
        var nameless = new Nameless(dialect.unit());
        var register = new Register<>(nameless);
        for (FoundingSheet sheet : sheets) {
            register.read(
                    new FoundingSheet(sheet.subject(), OptionalInt.of(coop), sheet.file()),
                    dialect,
                    "nothing was shared");
        }
        // A register's own order, by the alphabet or by age, would tell who is who.
        nameless.rowsOf(Subject.MEMBERS).sort(Comparator.comparing(List::getFirst));
        WholeFile.write(namesFile(), csvOf(List.of("code", "member"), nameless.names));
        for (Subject subject : Subject.values()) {
            List<String> header = Register.kindOf(subject).columns().stream()
                    .map(Column::name)
                    .toList();
            for (Path folder : List.of(keptFolder(), shared.path())) {
                Path file = folder.resolve(subject.fileOf(coop));
                if (nameless.rowsOf(subject).isEmpty()) {
                    Files.deleteIfExists(file);
                } else {
                    WholeFile.publish(file, csvOf(header, nameless.rowsOf(subject)));
                }
            }
        }
        return "%d members, %d spaces and %d posts"
                .formatted(
                        nameless.names.size(),
                        nameless.rowsOf(Subject.SPACES).size(),
                        nameless.rowsOf(Subject.POSTS).size());
    }

    /** The shared folder is not trusted. Each co-op checks its own part, and all compare the hash of the whole. */
    void requireUnchangedAmong(List<FoundingSheet> shared) throws IOException {
        for (Subject subject : Subject.values()) {
            Path kept = keptFolder().resolve(subject.fileOf(coop));
            Optional<FoundingSheet> found = shared.stream()
                    .filter(sheet -> sheet.subject() == subject && sheet.coop().equals(OptionalInt.of(coop)))
                    .findAny();
            require(
                    found.isEmpty()
                            ? Files.notExists(kept)
                            : Files.exists(kept)
                                    && Files.mismatch(kept, found.get().file()) < 0,
                    subject.fileOf(coop)
                            + " in the shared folder is not as you contributed it; run 'commons coop contribute' again");
        }
    }

    /** Whether it has contributed that sheet, or has read it and put a copy with those. */
    boolean vouchesFor(FoundingSheet sheet) throws IOException {
        Path kept = keptFolder().resolve(String.valueOf(sheet.file().getFileName()));
        return Files.exists(kept) && Files.mismatch(kept, sheet.file()) < 0;
    }

    String adviceOnAnothersSheet() {
        return "If you agree to all of this sheet, copy it into " + keptFolder();
    }

    Map<PublicKey, String> keptNames() throws IOException {
        if (Files.notExists(namesFile())) {
            return Map.of();
        }
        try (CsvReader<NamedCsvRecord> csv = CsvReader.builder().ofNamedCsvRecord(namesFile())) {
            return csv.stream()
                    .collect(Collectors.toMap(
                            row -> NewKey.fromCode(row.getField("code")).key(), row -> row.getField("member")));
        }
    }

    private static WholeFile.Contents csvOf(List<String> header, List<List<String>> rows) {
        return draft -> {
            try (CsvWriter csv = CsvWriter.builder().build(draft)) {
                csv.writeRecord(header);
                rows.forEach(csv::writeRecord);
            }
        };
    }

    /** The rows to share. It knows a member by a label that is made of their key. */
    private final class Nameless implements Register.Entries<String> {
        private static final int LABEL_DIGITS = 20;

        private final Map<Subject, List<List<String>>> rows = new EnumMap<>(Subject.class);
        private final List<List<String>> names = new ArrayList<>();
        private final Unit unit;

        Nameless(Unit unit) {
            this.unit = unit;
        }

        List<List<String>> rowsOf(Subject subject) {
            return rows.computeIfAbsent(subject, _ -> new ArrayList<>());
        }

        @Override
        public void weigh(int weighed, int members) {
            require(weighed == coop, "a co-op gives only its own size");
            rowsOf(Subject.COOPS).add(List.of(Integer.toString(coop), Integer.toString(members)));
        }

        @Override
        public String addMember(Register.Person person) {
            String code = person.key().code();
            String label = "key-" + code.substring(0, LABEL_DIGITS);
            rowsOf(Subject.MEMBERS)
                    .add(List.of(
                            label,
                            Integer.toString(coop),
                            code,
                            unit.plain(person.credits()),
                            person.isSteward() ? "yes" : "no"));
            names.add(List.of(code, StatementFormat.inert(person.name())));
            return label;
        }

        @Override
        public void addSpace(String space, boolean isOpen, String admin) {
            rowsOf(Subject.SPACES).add(List.of(space, isOpen ? "yes" : "no", admin));
        }

        @Override
        public void grant(String space, String member, Role role) {
            rowsOf(Subject.ROLES).add(List.of(space, member, role.name().toLowerCase(Locale.ROOT)));
        }

        @Override
        public void addPost(String space, String author, String text) {
            rowsOf(Subject.POSTS).add(List.of(space, author, text));
        }
    }
}
