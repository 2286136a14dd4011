package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.user.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** A rent roll, such as the register that 'commons link invite' has given its accounts. web/src/sheet.ts reads the same. */
public final class RentSheet {
    /** No heading is its very name, so that a register's own "account" beside the ledger's is refused, and not preferred. */
    static final Column ACCOUNT =
            Column.required("ledger account", "ledgeraccount", "account", "accountnumber", "accountno");

    /** Not "amount", which in a register is the balance. */
    private static final Column RENT = Column.required("rent", "monthlyrent", "rentamount");

    public record Row(long line, long tenant, long amount) {}

    private RentSheet() {}

    /** Without those who pay no rent. */
    public static List<Row> read(Path file, Dialect dialect) throws IOException {
        var rows = new ArrayList<Row>();
        var seen = new HashSet<Long>();
        SheetKind kind = SheetKind.of(ACCOUNT, RENT.in(dialect.unit()))
                .knownBy(ACCOUNT, SheetRow.ACCOUNT)
                .summing(RENT);
        new SheetReader(file, kind, dialect, "nothing was sent").forEachRow(row -> {
            long amount = row.amountOrZero(RENT);
            require(amount >= 0, "a rent is not negative");
            if (amount > 0) {
                var read = new Row(row.line(), row.account(ACCOUNT), amount);
                require(
                        seen.add(read.tenant),
                        "an earlier row has the same account: add them up, or use another --name");
                rows.add(read);
            }
        });
        if (rows.isEmpty()) {
            throw new CommandException(file + " has no rents");
        }
        return rows;
    }
}
