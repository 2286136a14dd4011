package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Who has which account, by a sheet that never leaves this machine, such as the register that 'commons link invite' has given its accounts. */
public final class NameSheet {
    private NameSheet() {}

    public static Map<Long, String> read(Path file, Dialect dialect) throws IOException {
        var names = new HashMap<Long, String>();
        SheetKind kind = SheetKind.of(
                        RentSheet.ACCOUNT, RegisterSheet.NAME, RegisterSheet.FIRST_NAME, RegisterSheet.SURNAME)
                .knownBy(RentSheet.ACCOUNT, SheetRow.ACCOUNT);
        new SheetReader(file, kind, dialect, "nothing was saved").forEachRow(row -> {
            if (row.value(RentSheet.ACCOUNT).isEmpty()) {
                return;
            }
            String name = RegisterSheet.nameIn(row);
            require(
                    names.computeIfAbsent(row.account(RentSheet.ACCOUNT), _ -> name)
                            .equals(name),
                    "an earlier row has another name for that account");
        });
        return names;
    }
}
