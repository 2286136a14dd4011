package coop.tidewater.cli.founding;

import coop.tidewater.cli.user.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A sheet that a network is founded with.
 *
 * @param coop the one that contributed it, if the file's name begins with its number
 */
record FoundingSheet(Subject subject, OptionalInt coop, Path file) {
    /** In the order in which they are read. */
    enum Subject {
        COOPS,
        MEMBERS,
        SPACES,
        ROLES,
        POSTS;

        String fileOf(int coop) {
            return coop + "." + name().toLowerCase(Locale.ROOT) + ".csv";
        }
    }

    /** Windows hides extensions, so people add a second. */
    private static final Pattern NAME =
            Pattern.compile("(?i)(?:(\\d{1,5})\\.)?(coops|members|spaces|roles|posts)(?:\\.(?:csv|tsv|txt|xlsx))+");

    /** Not the hidden files and locks that programs leave beside a sheet. */
    private static final Pattern MEANT_AS_A_SHEET =
            Pattern.compile("(?i)(?![.~]).*\\.(csv|tsv|xls[xmb]?|ods|numbers)|(coops|members|spaces|roles|posts)\\b.*");

    /** It throws rather than pass over a file that may be meant: a founding cannot be done again. */
    static List<FoundingSheet> allIn(Path folder) throws IOException {
        var sheets = new TreeSet<>(
                Comparator.comparing(FoundingSheet::subject).thenComparingInt(sheet -> sheet.coop.orElse(-1)));
        for (Path file : SharedFolder.filesIn(folder)) {
            String fileName = String.valueOf(file.getFileName());
            Matcher name = NAME.matcher(fileName);
            if (name.matches()) {
                var sheet = new FoundingSheet(
                        Subject.valueOf(name.group(2).toUpperCase(Locale.ROOT)),
                        name.group(1) == null ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(name.group(1))),
                        file);
                if (!sheets.add(sheet)) {
                    throw new CommandException("both " + sheets.tailSet(sheet).first().file + " and " + file
                            + " could be meant; remove one");
                }
            } else if (MEANT_AS_A_SHEET.matcher(fileName).matches() && !fileName.endsWith("~")) {
                throw new CommandException(
                        file
                                + " would not be read. Save it as members, spaces, roles, posts or coops, with .csv or .xlsx, or move it out of the folder");
            }
        }
        return List.copyOf(sheets);
    }
}
