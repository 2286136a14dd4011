package coop.tidewater.cli.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Statement;
import coop.tidewater.client.StatementProof;
import coop.tidewater.node.config.TextFile;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.UnprovedException;
import java.io.IOException;
import java.io.LineNumberReader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks a statement's file against its proof. The proof gives the very same file, if that is unchanged. */
public final class SavedStatement {
    private static final String SUFFIX = ".proof";
    private static final int TELLING_BYTES = 100;
    private static final Pattern FURTHER_CELLS = Pattern.compile("(,((\"[^\"]*+\")++|[^\",]*+)){1,3}");

    private SavedStatement() {}

    public static Path proofBeside(Path file) {
        return file.resolveSibling(file.getFileName() + SUFFIX);
    }

    /** Empty if the file does not begin as a statement does. */
    public static Optional<StatementFormat> formatOf(byte[] file) {
        String start = new String(file, 0, Math.min(file.length, TELLING_BYTES), UTF_8);
        return start.matches("(?s)\\W*position\\W+time\\W.*")
                ? Optional.of(StatementFormat.CSV)
                : Optional.of(StatementFormat.OFX).filter(_ -> start.matches("(?s)\\W*xml .*OFX.*"));
    }

    /** The page saves one proof for both formats, without their extensions. */
    public static Path findProof(Path file) {
        Path shared = file.resolveSibling(String.valueOf(file.getFileName()).replaceFirst("\\.\\w+$", "") + SUFFIX);
        return Stream.of(proofBeside(file), shared)
                .filter(Files::exists)
                .findFirst()
                .orElseThrow(() -> new CommandException("a statement is checked by its proof, and there is no "
                        + proofBeside(file) + ". Name it with --proof"));
    }

    /** Mail may have changed how its lines end, and nothing else may differ. Gives the headings of its {@link FurtherColumns}, which it does not check. */
    public static String requireAsProved(Path file, StatementFormat format, Statement proved, Hash network)
            throws IOException {
        try (var saved = new LineNumberReader(TextFile.open(file, UTF_8))) {
            var comparison = new Comparison(saved);
            format.write(proved, network, comparison);
            UnprovedException.check(saved.lines().allMatch(String::isBlank), "it goes on after the statement's end");
            return comparison.further.replaceFirst(",", "").replace(",", ", ");
        }
    }

    /** It reads the statement to its end. */
    public static String summaryOf(StatementProof proof) {
        Statement statement = proof.statement();
        Unit unit = statement.unit();
        return "From %s until %s, account %s went from %s to %s.\nNo line is left out, up to position %d. Only a rescue of the network can have undone any.%s"
                .formatted(
                        Words.time(statement.period().fromMillis(), statement.zone()),
                        Words.time(statement.period().untilMillis(), statement.zone()),
                        AccountName.of(statement.account()),
                        unit.format(statement.read(_ -> {})),
                        unit.format(statement.closingBalance()),
                        proof.asOf().position(),
                        statement.isFinal()
                                ? ""
                                : "\nA later position may still have been dated in its last millisecond.");
    }

    private static final class Comparison extends Writer {
        private final LineNumberReader saved;
        private final StringBuilder line = new StringBuilder();
        private String further = "";

        Comparison(LineNumberReader saved) {
            this.saved = saved;
        }

        @Override
        public void write(char[] text, int offset, int length) throws IOException {
            for (int at = offset; at < offset + length; at++) {
                if (text[at] != '\n') {
                    line.append(text[at]);
                    continue;
                }
                int number = saved.getLineNumber() + 1;
                String found = saved.readLine();
                if (found == null || !(number == 1 ? isHeader(found) : isRow(found))) {
                    throw new UnprovedException(
                            "line " + number + " is not as it was saved. By the proof it is:\n  " + line);
                }
                line.setLength(0);
            }
        }

        private boolean isHeader(String found) {
            further = found.substring(Math.min(line.length(), found.length()));
            return found.startsWith(line.toString()) && further.matches("(,debt,month)?(,name)?");
        }

        /** A quote that is left open in a further cell would hide the rows below it from a spreadsheet. */
        private boolean isRow(String found) {
            if (further.isEmpty()) {
                return found.contentEquals(line)
                        || StatementFormat.respelt(found).contentEquals(line);
            }
            return found.startsWith(line.toString())
                    && FURTHER_CELLS
                            .matcher(found)
                            .region(line.length(), found.length())
                            .matches();
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
    }
}
