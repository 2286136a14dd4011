package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Dues;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.client.ScheduleDraft;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.mirror.sql.DatabaseAddress;
import coop.tidewater.protocol.action.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rows that are hard to store or to keep right. Alice, Bob, Carol and the steward are the accounts 0 to 3. */
@Timeout(300)
class MirrorRowsTest {
    private static final long AFTER_RESCUES = 9_123_456_789_012_345L;

    @Test
    void namesThatDifferOnlyInWhatCannotBeStoredAreTwoRows(@TempDir Path folder) throws IOException {
        var tables = new MirroredTables(folder.resolve("books.db").toString());
        try (var network = new SmallNetwork(folder);
                LedgerClient client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
            Member bob = client.member(1, network.wallet().key("bob").secret()).join();
            var rows = List.of(
                    new ScheduleDraft.Row(1, new Operation.Transfer(0, 1)),
                    new ScheduleDraft.Row(0, new Operation.Transfer(1, 1)));
            for (String name : List.of("Swap\ufffd", "Swap\0", "Swap\ufffd0")) {
                var draft = new ScheduleDraft(1, name, Optional.empty(), Optional.empty(), rows);
                for (Operation step : Dues.of(client, 1).schedules().proposalOf(draft)) {
                    assertThat(client.submit(bob.sign(step)).join().outcome().succeeded())
                            .isTrue();
                }
            }
            network.succeeds("pay bob 1 --as carol");

            network.succeeds(command(tables) + " --once");

            assertThat(tables.rows("select name from schedules where account = 0"))
                    .hasSize(3);
        }
    }

    @Test
    void aRowThatSqliteRefusesHoldsUpNoOtherAndStopsTheTime(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder)) {
            refusesARow(
                    network,
                    new MirroredTables(folder.resolve("books.db").toString()),
                    "create trigger picky before insert on claims when new.name = 'Odd' begin select raise(abort, 'picky'); end",
                    "drop trigger picky");
        }
    }

    @Test
    @Tag("long")
    void norOneThatPostgresRefuses(@TempDir Path folder) throws Exception {
        try (var server = new PostgresServer();
                var network = new SmallNetwork(folder)) {
            refusesARow(
                    network,
                    new MirroredTables(server.address()),
                    "alter table claims add constraint picky check (name <> 'Odd')",
                    "alter table claims drop constraint picky");
        }
    }

    private static void refusesARow(SmallNetwork network, MirroredTables tables, String refuse, String allow)
            throws Exception {
        String names = "select name from claims order by name";
        network.succeeds(command(tables) + " --once");
        run(tables, refuse);
        network.succeeds("claim invoice alice Odd 5 --as bob");
        network.succeeds("claim invoice alice Plain 5 --as carol");

        assertThat(network.fails(command(tables) + " --once")).contains("picky");
        assertThat(tables.rows(names)).containsExactly("Plain");

        try (var _ = RunningCommand.start(network, command(tables))) {
            network.succeeds("claim invoice alice Later 5 --as steward");
            tables.await(names, "Later", "Plain");
            network.succeeds("claim invoice alice Still 5 --as steward");
            tables.await(names, "Later", "Plain", "Still");
            String stuckAt = tables.rows("select time from mirror").getFirst();
            network.succeeds("pay carol 7 --as bob");
            tables.await("select balance from accounts where account = 2", "1007");
            assertThat(tables.rows("select time from mirror")).containsExactly(stuckAt);

            run(tables, allow);
            tables.await(names, "Later", "Odd", "Plain", "Still");
            tables.await("select count(*) from mirror where time > '" + stuckAt + "'", "1");
        }
    }

    @Test
    void aMemberWhoMovesLeavesNoOfferAndNoImbalance(@TempDir Path folder) throws IOException {
        var tables = new MirroredTables(folder.resolve("books.db").toString());
        String imbalance = "select sum(debit) - sum(credit) from trial_balance";
        try (var network = new SmallNetwork(folder)) {
            network.succeeds("rent offer alice 50 --from 2090-01-01 --as bob");
            network.succeeds("schedule add bob 90 --run Deposit --hold-through 2090-12-31 --as alice");
            network.succeeds(command(tables) + " --once");
            assertThat(tables.rows("select name, credit from trial_balance where name in ('held', 'other accounts')"))
                    .containsExactly("other accounts 0", "held 90");

            for (String step : List.of(
                    "key new other",
                    "roster appoint-steward other --as operator1",
                    "member move 1 --as bob",
                    "member admit bob --as other")) {
                network.succeeds(step);
            }
            network.succeeds(command(tables) + " --once");
            List<String> whileHeld = tables.rows(imbalance);
            network.succeeds("schedule return Deposit --as bob");
            network.succeeds(command(tables) + " --once");

            assertThat(List.of(whileHeld, tables.rows(imbalance), tables.rows("select count(*) from rent_offers")))
                    .containsOnly(List.of("0"));
        }
    }

    @Test
    @Tag("long")
    void anUpgradeKeepsACoopsOwnViewsAndGrantsInPostgres(@TempDir Path folder) throws Exception {
        try (var server = new PostgresServer();
                var network = new SmallNetwork(folder)) {
            var tables = new MirroredTables(server.address());
            network.succeeds(command(tables) + " --once");
            run(tables, "drop table if exists schedules, versions");
            run(tables, "alter table escrows rename to older_escrows");
            run(tables, "alter index escrows_pkey rename to older_escrows_pkey");
            run(tables, "create view for_the_board as select * from trial_balance");
            run(tables, "create view reminders as select debtor from arrears");
            run(tables, "create role accountant");
            run(tables, "grant select on trial_balance to accountant");

            network.succeeds(command(tables) + " --once");

            assertThat(tables.rows("select sum(debit) - sum(credit) from for_the_board"))
                    .containsExactly("0");
            assertThat(tables.rows("select has_table_privilege('accountant', 'trial_balance', 'select')"))
                    .containsExactly("t");
            namesAccountsInArrears(tables);
        }
    }

    @Test
    void arrearsHaveAccountsAsText(@TempDir Path folder) {
        namesAccountsInArrears(emptyTablesIn(folder));
    }

    private static void namesAccountsInArrears(MirroredTables tables) {
        run(tables, "update mirror set today = '2030-01-01'");
        run(
                tables,
                "insert into claims values (30, %d, 'invoice', 'Eggs', null, 2, 0, 0, 2, 'accepted', '2020-01-01')"
                        .formatted(AFTER_RESCUES));
        assertThat(tables.rows("select creditor_name, debtor_name from arrears"))
                .containsExactly("30-08 " + AccountName.of(AFTER_RESCUES));
    }

    @Test
    @ExpectedToFail(
            value = "v5-n-102-long-numbers-in-the-tables: the tables have accounts only as numbers",
            withExceptions = AssertionError.class)
    void andSoDoLines(@TempDir Path folder) {
        MirroredTables tables = emptyTablesIn(folder);
        run(
                tables,
                "insert into lines values (1, 0, '2020-01-01', null, 'done', 'received', %d, 2, 2, '')"
                        .formatted(AFTER_RESCUES));
        assertThat(tables.rows("select * from lines").getFirst()).contains(AccountName.of(AFTER_RESCUES));
    }

    private static MirroredTables emptyTablesIn(Path folder) {
        var tables = new MirroredTables(folder.resolve("books.db").toString());
        try (var database = new Database(DatabaseAddress.parse(tables.address()))) {
            database.completeSchema();
            database.run("insert into mirror values ('', '', '', 0, 0, null, null, '', '', '')");
            database.commit();
        }
        return tables;
    }

    private static void run(MirroredTables tables, String sql) {
        try (var database = new Database(DatabaseAddress.parse(tables.address()))) {
            database.run(sql);
            database.commit();
        }
    }

    private static String command(MirroredTables tables) {
        return "mirror --coop 0 --as operator0 --to " + tables.address();
    }
}
