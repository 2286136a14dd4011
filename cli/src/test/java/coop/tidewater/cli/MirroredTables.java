package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Statement;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.mirror.sql.DatabaseAddress;
import coop.tidewater.mirror.sql.DatabaseException;
import java.util.ArrayList;
import java.util.List;

/** Reads a mirror's database as a bookkeeper would. */
record MirroredTables(String address) {
    /** Each row's values, with spaces between. */
    List<String> rows(String sql) {
        try (var database = new Database(DatabaseAddress.parse(address))) {
            return database.select(sql, row -> {
                var values = new ArrayList<String>();
                for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
                    values.add(String.valueOf(row.getString(column)));
                }
                return String.join(" ", values);
            });
        }
    }

    void await(String sql, String... expected) throws InterruptedException {
        for (int tries = 0; tries < 1_000; tries++) {
            try {
                if (rows(sql).equals(List.of(expected))) {
                    return;
                }
            } catch (DatabaseException _) {
                // It has no tables yet.
            }
            Thread.sleep(50);
        }
        assertThat(rows(sql)).as(sql).containsExactly(expected);
    }

    void requireProvedStatements(SmallNetwork network) {
        Wallet wallet = network.wallet();
        try (LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
            client.haveSeen(Long.parseLong(rows("select position from mirror").getFirst()));
            List<String> accounts = rows("select account from accounts where left_position is null");
            assertThat(accounts).isNotEmpty();
            for (String account : accounts) {
                Statement proved = Statement.of(client, Long.parseLong(account), Statement.Period.ALL);
                assertThat(rows("select balance from accounts where account = " + account))
                        .containsExactly(String.valueOf(proved.closingBalance()));
                assertThat(rows("select position, flow, change, reference from lines where account = " + account
                                + " order by position desc"))
                        .isEqualTo(proved.unopenedEntries()
                                .map(Statement.Entry::line)
                                .map(line -> line.position() + " " + Database.nameOf(line.flow()) + " " + line.change()
                                        + " " + line.reference().replace('\0', '\ufffd'))
                                .toList());
            }
        }
        assertThat(rows("select sum(debit) - sum(credit) from trial_balance")).containsExactly("0");
    }
}
