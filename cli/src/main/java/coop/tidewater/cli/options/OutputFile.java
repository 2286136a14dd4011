package coop.tidewater.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.cli.sheet.SavedStatement;
import coop.tidewater.client.outbox.WholeFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Where a command saves something. It replaces only an empty file, or one of the same kind. */
public abstract sealed class OutputFile implements ITypeConverter<Path> {
    /** A register's headings can be that long. */
    private static final int TELLING_BYTES = 1 << 16;

    private final String kind;
    private final Predicate<byte[]> beginsAsOne;

    private OutputFile(String kind, Predicate<byte[]> beginsAsOne) {
        this.kind = kind;
        this.beginsAsOne = beginsAsOne;
    }

    private OutputFile(String kind, String beginning) {
        this(kind, start -> new String(start, UTF_8).matches("(?s)" + beginning + ".*"));
    }

    @Override
    public Path convert(String text) throws IOException {
        Path file = Path.of(text);
        if (Files.isRegularFile(file) && Files.size(file) > 0 && !WholeFile.standsForAnOpenFile(file)) {
            if (file.toRealPath().toString().endsWith(".key")) {
                throw new TypeConversionException(text + " is a key, which would be lost. Name another file");
            }
            try (InputStream bytes = Files.newInputStream(file)) {
                if (!beginsAsOne.test(bytes.readNBytes(TELLING_BYTES))) {
                    throw new TypeConversionException(
                            text + " is not " + kind + ", and would be lost. Name another file, or remove it");
                }
            }
        }
        return file;
    }

    public static final class OfReceipt extends OutputFile {
        OfReceipt() {
            super("a receipt", ".commons/receipt/");
        }
    }

    public static final class OfTally extends OutputFile {
        OfTally() {
            super("a tally", ".commons/tally/");
        }
    }

    public static final class OfEvidence extends OutputFile {
        OfEvidence() {
            super("evidence against a node", ".commons/evidence/");
        }
    }

    public static final class OfStatement extends OutputFile {
        OfStatement() {
            super("a statement", start -> SavedStatement.formatOf(start).isPresent());
        }
    }

    public static final class OfClaims extends OutputFile {
        OfClaims() {
            super("a list of claims", "\\W*creditor\\W+debtor\\W+kind\\W");
        }
    }

    public static final class OfLinks extends OutputFile {
        OfLinks() {
            super("a register with its links", ".*ledger account\\W{1,3}invitation\\W{1,3}link");
        }
    }

    public static final class OfExport extends OutputFile {
        OfExport() {
            super("an account's export", "PK.{1,28}account\\.txt");
        }
    }
}
