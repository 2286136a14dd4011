package coop.tidewater.cli.founding;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.sheet.Column;
import coop.tidewater.cli.sheet.Dialect;
import coop.tidewater.cli.sheet.SheetKind;
import coop.tidewater.cli.sheet.SheetReader;
import coop.tidewater.cli.sheet.SheetRow;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Role;
import java.io.IOException;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Reads and checks {@link FoundingSheet}s, and finds the member whom each name stands for.
 *
 * @param <M> how the {@link Entries} know a member
 */
final class Register<M> {
    private static final Column COOP = Column.required("coop");
    private static final Column COOP_OF_MEMBER = Column.optional(List.of("coop"), List.of());
    private static final Column SIZE = Column.required("members");
    private static final Column MEMBER = Column.required("member", "membername", "name");
    private static final Column CODE = Column.ofLines("code");
    private static final Column CREDITS =
            new Column(List.of("credits", "balance", "openingbalance"), List.of(".*balance.*"), true, false, false);
    private static final Column STEWARD = Column.required("steward");
    private static final Column SPACE = Column.required("space");
    private static final Column OPEN = Column.required("open");
    private static final Column ADMIN = Column.required("admin");
    private static final Column ROLE = Column.required("role");
    private static final Column TEXT = Column.ofLines("text");
    private static final Pattern ROLES = Pattern.compile("(?i)member|moderator|admin");

    record Person(String name, int coop, NewKey key, long credits, boolean isSteward) {}

    /** Each method may throw {@link IllegalArgumentException} or {@link MalformedException}, to say what is wrong with a row. */
    interface Entries<M> {
        void weigh(int coop, int members);

        M addMember(Person person);

        void addSpace(String space, boolean isOpen, M admin);

        void grant(String space, M member, Role role);

        void addPost(String space, M author, String text);
    }

    private final Entries<M> entries;
    private final Map<PublicKey, M> byKey = new HashMap<>();
    private final Map<String, M> byName = new HashMap<>();
    private final Set<String> sharedNames = new HashSet<>();

    Register(Entries<M> entries) {
        this.entries = entries;
    }

    /** @param consequence begins the error, if anything is wrong */
    void read(FoundingSheet sheet, Dialect dialect, String consequence) throws IOException {
        Dialect counting = sheet.subject() == FoundingSheet.Subject.COOPS
                ? new Dialect(Unit.named(SIZE.name(), 0), dialect.encoding(), dialect.mark())
                : dialect;
        new SheetReader(sheet.file(), kindOf(sheet.subject()), counting, consequence).forEachRow(row -> {
            switch (sheet.subject()) {
                case COOPS -> entries.weigh(smallNumber(row, COOP, 0), smallNumber(row, SIZE, 1));
                case MEMBERS -> addMember(row, sheet.coop());
                case SPACES -> entries.addSpace(row.text(SPACE), row.isYes(OPEN), member(row, ADMIN));
                case ROLES -> entries.grant(row.text(SPACE), member(row, MEMBER), role(row));
                case POSTS ->
                    entries.addPost(
                            row.text(SPACE), member(row, MEMBER), row.text(TEXT).replaceAll("\r\n?", "\n"));
            }
        });
    }

    static SheetKind kindOf(FoundingSheet.Subject subject) {
        return switch (subject) {
            case COOPS ->
                SheetKind.of(COOP, SIZE).knownBy(COOP, Pattern.compile("\\d+")).summing(SIZE);
            case MEMBERS ->
                SheetKind.of(MEMBER, COOP_OF_MEMBER, CODE, CREDITS, STEWARD)
                        .knownBy(CODE, SheetRow.CODE)
                        .summing(CREDITS);
            case SPACES -> SheetKind.of(SPACE, OPEN, ADMIN).knownBy(OPEN, SheetRow.YES_OR_NO);
            case ROLES -> SheetKind.of(SPACE, MEMBER, ROLE).knownBy(ROLE, ROLES);
            case POSTS -> SheetKind.of(SPACE, MEMBER, TEXT);
        };
    }

    private void addMember(SheetRow row, OptionalInt contributor) {
        boolean namesCoop = !row.text(COOP_OF_MEMBER).isEmpty();
        require(namesCoop || contributor.isPresent(), "the column coop must give the member's co-op");
        int coop = namesCoop ? smallNumber(row, COOP_OF_MEMBER, 0) : contributor.getAsInt();
        require(
                coop == contributor.orElse(coop),
                "a co-op contributes only its own members, and this one is of co-op " + coop);
        NewKey key = row.code(CODE);
        long credits = row.amountOrZero(CREDITS);
        require(credits >= 0, "nobody is founded in debt: bring that member in afterwards, with 'commons link invite'");
        M member = entries.addMember(new Person(row.text(MEMBER), coop, key, credits, row.isYes(STEWARD)));
        require(byKey.put(key.key(), member) == null, "an earlier row has the same key");
        String name = composed(row.text(MEMBER));
        if (byName.put(name, member) != null) {
            sharedNames.add(name);
        }
    }

    private M member(SheetRow row, Column column) {
        String name = composed(row.text(column));
        require(!name.isEmpty(), "it names no " + column.name());
        require(
                !sharedNames.contains(name),
                "several members are called '" + name + "': put the code of the one who is meant here");
        M member = SheetRow.CODE.matcher(name).matches() && !byName.containsKey(name)
                ? byKey.get(NewKey.fromCode(name).key())
                : byName.get(name);
        if (member == null) {
            throw new IllegalArgumentException("no earlier file has '" + name + "'");
        }
        return member;
    }

    /** Two keyboards may spell one name with different code points, or a space that does not break. */
    static String composed(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFKC);
    }

    private static Role role(SheetRow row) {
        require(ROLES.matcher(row.text(ROLE)).matches(), "a role is member, moderator or admin");
        return Role.valueOf(row.text(ROLE).toUpperCase(Locale.ROOT));
    }

    private static int smallNumber(SheetRow row, Column column, int least) {
        long number = row.wholeNumber(column);
        require(number >= least && number < 1_000_000_000, "the column " + column.name() + " cannot hold " + number);
        return (int) number;
    }
}
