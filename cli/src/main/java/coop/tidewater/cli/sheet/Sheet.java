package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** A CSV file in which each row asks for one operation. */
public record Sheet(Path file, List<Row> rows) {
    record Row(long line, Operation operation) {}

    public static boolean isNamedBy(String argument) {
        return argument.toLowerCase(Locale.ROOT).endsWith(".csv");
    }

    public static Sheet ofPayments(Path file) throws IOException {
        return read(
                file,
                List.of("account", "credits"),
                cells -> new Operation.Transfer(AccountName.parse(cells.get(0)), CsvFile.credits(cells.get(1))));
    }

    public static Sheet ofEnrolments(Path file) throws IOException {
        var seen = new HashSet<PublicKey>();
        return read(file, List.of("code"), cells -> {
            NewKey key = NewKey.fromCode(cells.getFirst());
            require(key.isForEnrolment(), "the code is not for a new account");
            require(seen.add(key.key()), "an earlier row has the same key");
            return new Operation.Enrol(key);
        });
    }

    /** @param parse is given a row's cells in the order of {@code columns} */
    private static Sheet read(Path file, List<String> columns, Function<List<String>, Operation> parse)
            throws IOException {
        var sheet = new Sheet(file, new ArrayList<>());
        new CsvFile(file, columns)
                .forEachRow((line, cells) -> sheet.rows.add(new Row(line, parse.apply(cells))), "nothing was sent");
        if (sheet.rows.isEmpty()) {
            throw new CommandException(file + " has no rows");
        }
        return sheet;
    }

    public PaymentRun asRun(String name) {
        return new PaymentRun(
                name,
                rows.stream().map(row -> (Operation.Transfer) row.operation()).toList());
    }

    public boolean isOfPayments() {
        return rows.getFirst().operation() instanceof Operation.Transfer;
    }

    Hash fingerprint() {
        return Hash.of(new Encoder().list(rows, (row, out) -> row.operation().encode(out)));
    }
}
