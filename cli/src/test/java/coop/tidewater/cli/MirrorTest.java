package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.mirror.sql.DatabaseAddress;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Problem;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A co-op's mirror of a private network. Alice, Bob, Carol and the steward are the accounts 0 to 3. */
@Timeout(400)
class MirrorTest {
    private static final String BOBS_BALANCE = "select balance from accounts where account = 1";

    @Test
    void inSqlite(@TempDir Path folder) throws Exception {
        var tables = new MirroredTables(folder.resolve("books.db").toString());
        try (var network = new SmallNetwork(folder, true)) {
            follows(network, tables, () -> {
                tables.await("select count(*) from pending", "0");
                for (String file : List.of("books.db", "books.db-wal")) {
                    assertThat(Files.readString(folder.resolve(file), StandardCharsets.ISO_8859_1))
                            .doesNotContain("regretted");
                }
                return true;
            });
            assertThat(network.fails("mirror --coop 1 --once --to @books.db")).contains("mirrors co-op 0");
            assertThat(network.fails("mirror --coop 9 --once")).contains("no co-op 9");
            assertThat(network.fails("mirror --coop 0 --to mysql://me:secret@127.0.0.1/x"))
                    .doesNotContain("secret");
            goesBackAfterARescue(network, tables);
        }
    }

    @Test
    void aDelayedMotionEndsATenantsOwnRentButNotOneThatTheyAccepted(@TempDir Path folder) throws Exception {
        var tables = new MirroredTables(folder.resolve("books.db").toString());
        String rents = "select name, amount, ceiling, is_stated, is_stopped from rents order by name";
        try (var network = new SmallNetwork(folder, true);
                var _ = RunningCommand.start(network, command(tables))) {
            network.succeeds("rent offer alice 60 --from 2090-01-01 --as bob");
            tables.await("select payer, amount, first_day from rent_offers", "0 60 2090-01-01");
            network.succeeds("rent accept bob 60 --ceiling 70 --as alice");
            network.succeeds("mandate monthly Shed bob 5 --as alice");
            network.succeeds("access guardians carol steward --quorum 2 --delay 15 --as alice");
            tables.await(rents, "Rent 60 70 1 0", "Shed 5 5 0 0");
            tables.await("select count(*) from rent_offers", "0");
            assertThat(network.succeeds("list tenants bob")).contains("up to 70 credits", "\"Shed\", 5 credits");

            network.succeeds("access officers carol steward --as alice");

            tables.await(rents, "Rent 60 70 1 1");
            assertThat(network.succeeds("list tenants bob")).contains("all 0 of");
        }
    }

    @Test
    void aFreezeByTheOperatorsAsksForARead(@TempDir Path folder) throws Exception {
        var tables = new MirroredTables(folder.resolve("books.db").toString());
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds(command(tables) + " --once");
            try (var _ = RunningCommand.start(network, command(tables))) {
                // A sweep may come just in time for one of them.
                for (int proposal = 0; proposal < 2; proposal++) {
                    network.succeeds("roster freeze " + AccountName.of(proposal) + " --by-vote --as operator1");
                    network.succeeds("roster approve " + proposal + " --as operator3");
                    String enacted = network.succeeds("roster approve " + proposal + " --as operator2")
                            .replaceFirst("(?s).*Position (\\d+).*", "$1");
                    tables.await(
                            "select count(*) from mirror where not exists (select 1 from pending) and position >= "
                                    + enacted,
                            "1");
                    assertThat(tables.rows("select account from accounts where is_frozen"))
                            .hasSize(proposal + 1);
                }
            }
        }
    }

    @Test
    @Tag("long")
    void anErasedTextLeavesPostgresTablesAndStatistics(@TempDir Path folder) throws Exception {
        assertThat(filesOfPostgresWithAnErasedText(folder, MirrorTest::command))
                .allMatch(file -> file.startsWith("pg_wal"));
    }

    @Test
    @Tag("long")
    void andItsLog(@TempDir Path folder) throws Exception {
        assertThat(filesOfPostgresWithAnErasedText(folder, MirrorTest::commandWithoutTexts))
                .isEmpty();
    }

    @Test
    @Tag("long")
    void postgresHasTextsOnlyWhileTheyAreAskedForAndSqliteAlways(@TempDir Path folder) throws Exception {
        try (var server = new PostgresServer();
                var network = new SmallNetwork(folder, true)) {
            var tables = new MirroredTables(server.address());
            var file = new MirroredTables(folder.resolve("books.db").toString());
            String texts = "select text from posts order by post";
            network.succeeds("space post 0 kept --as alice");
            network.succeeds("space post 0 regretted --as alice");
            network.succeeds(command(tables) + " --once");
            assertThat(tables.rows(texts)).containsExactly("kept", "regretted");

            network.succeeds(commandWithoutTexts(tables) + " --once");
            assertThat(tables.rows(texts)).as("nobody has asked to clear them").containsExactly("kept", "regretted");

            network.succeeds(commandWithoutTexts(tables) + " --once --no-texts");
            assertThat(tables.rows(texts)).containsExactly("null", "null");
            network.succeeds("space erase 1 --as alice");
            network.succeeds("space post 0 later --as alice");
            network.succeeds(commandWithoutTexts(tables) + " --once");
            assertThat(tables.rows(texts)).containsExactly("null", "null", "null");

            network.succeeds(command(tables) + " --once");
            network.succeeds(commandWithoutTexts(file) + " --once");
            assertThat(tables.rows(texts))
                    .containsExactly("kept", "null", "later")
                    .isEqualTo(file.rows(texts));
        }
    }

    @Test
    @Tag("long")
    void textsThatAnOlderMirrorHasWrittenMeanwhileAreClearedToo(@TempDir Path folder) throws Exception {
        try (var server = new PostgresServer();
                var network = new SmallNetwork(folder, true);
                var older = new Database(DatabaseAddress.parse(server.address()))) {
            var tables = new MirroredTables(server.address());
            network.succeeds("space post 0 kept --as alice");
            network.succeeds(commandWithoutTexts(tables) + " --once");
            older.run("update posts set text = 'kept'");
            older.commit();

            network.succeeds(commandWithoutTexts(tables) + " --once");

            assertThat(tables.rows("select text from posts")).containsExactly("null");
        }
    }

    @Test
    @Tag("long")
    void aPostKeepsItsRowWhileNoNodeGivesItsText(@TempDir Path folder) throws Exception {
        try (var server = new PostgresServer();
                var network = new SmallNetwork(folder)) {
            var tables = new MirroredTables(server.address());
            String texts = "select text from posts order by post";
            network.succeeds("space post 0 old --as alice");
            network.succeeds(commandWithoutTexts(tables) + " --once");

            try (var node = FalseNode.refusingPosts(network, _ -> true, Problem.Code.ARCHIVED)) {
                network.fails(command(tables) + " --once --timeout 3 --node " + node.listen());
            }

            assertThat(tables.rows(texts)).containsExactly("null");
            network.succeeds(command(tables) + " --once");
            assertThat(tables.rows(texts)).containsExactly("old");
        }
    }

    /** The mirror's user owns the database, and is a superuser only where somebody's view is in the way. */
    @ParameterizedTest
    @CsvSource({"2, false", "3, false", "3, true"})
    @Tag("long")
    void norDoesItStayAmongTheSamplesOfAnOlderMirror(int version, boolean hasView, @TempDir Path folder)
            throws Exception {
        try (var server = new PostgresServer();
                var network = new SmallNetwork(folder, true);
                var admin = new Database(DatabaseAddress.parse(server.address()))) {
            admin.run("create role books login" + (hasView ? " superuser" : ""));
            admin.run("alter database postgres owner to books");
            admin.run("grant create on schema public to books");
            admin.commit();
            String once = command(new MirroredTables(server.address().replace("=mirror", "=books"))) + " --once";
            network.succeeds("space post 0 kept --as alice");
            network.succeeds("space post 0 regretted --as alice");
            network.succeeds(once);
            if (version == 2) {
                admin.run("drop table webhooks");
                admin.run("alter table accounts drop column left_before");
            }
            if (hasView) {
                admin.run("create view notices as select text from posts");
            }
            admin.run("alter table posts alter column text set statistics -1");
            admin.run("analyze posts");
            admin.commit();

            network.succeeds(once);
            network.succeeds("space erase 1 --as alice");
            network.succeeds(once);
            assertThat(admin.select("select from pg_stats where tablename = 'posts' and attname = 'text'", _ -> true))
                    .isEmpty();
            admin.run("checkpoint");
            admin.commit();
            assertThat(server.filesWith("regretted")).allMatch(file -> file.startsWith("pg_wal"));
        }
    }

    private static List<Path> filesOfPostgresWithAnErasedText(Path folder, Function<MirroredTables, String> command)
            throws IOException {
        try (var server = new PostgresServer();
                var network = new SmallNetwork(folder, true)) {
            String once = command.apply(new MirroredTables(server.address())) + " --once";
            network.succeeds("space post 0 kept --as alice");
            network.succeeds(once);
            network.succeeds("space post 0 regretted --as alice");
            network.succeeds(once);
            try (var reader = new Database(DatabaseAddress.parse(server.address()))) {
                reader.run("analyze posts");
                reader.commit();
                network.succeeds("space erase 1 --as alice");
                assertThat(reader.select("select text from posts", row -> row.getString(1)))
                        .hasSize(2);
                network.succeeds(once); // It does not wait for the reader, and leaves the files to the next run.
                reader.commit();
                network.succeeds(once);
                reader.run("checkpoint");
            }
            return server.filesWith("regretted");
        }
    }

    @Test
    @Tag("long")
    void inPostgres(@TempDir Path folder) throws Exception {
        try (var server = new PostgresServer();
                var network = new SmallNetwork(folder, true)) {
            var tables = new MirroredTables(server.address());
            String withUser = server.address().replace("//", "//mirror:a%40b@").replace("?user=mirror", "");
            assertThat(new MirroredTables(withUser).rows("select user")).containsExactly("mirror");
            follows(network, tables, () -> {
                server.crashAndRestart();
                return true;
            });
            goesBackAfterARescue(network, tables);
        }
    }

    @Test
    @Tag("long")
    void inPostgresWithEveryTablePublished(@TempDir Path folder) throws Exception {
        try (var server = new PostgresServer();
                var network = new SmallNetwork(folder, true)) {
            var tables = new MirroredTables(server.address());
            try (var database = new Database(DatabaseAddress.parse(server.address()))) {
                database.run("create publication everything for all tables");
                database.commit();
            }
            network.succeeds("claim invoice alice No.7 50 --as bob");
            network.succeeds(command(tables) + " --once");
            assertThat(tables.rows("select name from claims")).containsExactly("No.7");
        }
    }

    @Test
    void aHostsNameMayHaveAnUnderscore() {
        assertThat(DatabaseAddress.parse("postgresql://me:secret@books_db:5433/books?ssl=true"))
                .hasToString("postgresql://books_db:5433/books");
        assertThatThrownBy(() -> DatabaseAddress.parse("postgresql://me:sec/ret@books_db/books"))
                .hasMessageNotContaining("sec");
    }

    @Test
    void aRescueThatGivesUpAReturnKeepsTheEarlierStay(@TempDir Path folder) throws Exception {
        var tables = new MirroredTables(folder.resolve("books.db").toString());
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("pay carol 7 --as alice");
            network.succeeds(command(tables) + " --once");
            List.of(
                            "key new other",
                            "roster appoint-steward other --as operator1",
                            "member move 1 --as carol",
                            "member admit carol --as other",
                            "pay carol 8 --as alice",
                            "member move 0 --as carol")
                    .forEach(network::succeeds);
            network.succeeds("key new ghost");
            network.succeeds(
                    "pay steward 1 --as alice --node " + network.config().api());
            network.succeeds(command(tables) + " --once");
            String books =
                    "select account, balance, left_position, (select count(*) from lines where account = accounts.account)"
                            + " from accounts order by 1";
            List<String> before = tables.rows(books);

            network.stopFirst();
            network.succeeds("enrol ghost --as steward");
            network.succeeds("member admit carol --as steward");
            network.succeeds(command(tables) + " --once");
            assertThat(tables.rows("select balance from accounts where account = 2"))
                    .containsExactly("1015");
            FolderAfterARescueTest.rescueFromTheFirstDisk(network);
            network.succeeds("pay other 1 --as carol");
            network.succeeds(command(tables) + " --once");
            assertThat(tables.rows(books)).isEqualTo(before);
        }
    }

    @Test
    void itHasTheAccountsThatAreOpenedAfterARescue(@TempDir Path folder) throws Exception {
        var tables = new MirroredTables(folder.resolve("books.db").toString());
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("pay bob 1 --as alice --node " + network.config().api());
            network.stopFirst();
            FolderAfterARescueTest.rescueFromTheFirstDisk(network);
            List.of(
                            "key new dana",
                            "key new erin",
                            "enrol dana --as steward",
                            "enrol erin --as steward",
                            "pay dana 3 --as alice",
                            "pay erin 4 --as alice",
                            "member close --as dana",
                            "member close --now --as dana")
                    .forEach(network::succeeds);
            String link = network.succeeds("claim invoice erin Eggs 2 --as bob")
                    .lines()
                    .filter(line -> line.contains("#go/"))
                    .findFirst()
                    .orElseThrow();
            network.succeeds(command(tables) + " --once");
            assertThat(tables.rows("select balance from accounts where account > 1000 order by account"))
                    .containsExactly("3", "4");
            assertThat(tables.rows("select outstanding from claims where debtor > 1000"))
                    .containsExactly("2");

            network.succeeds("link pay " + link + " 2 --as carol");
            network.succeeds(command(tables) + " --once");

            assertThat(tables.rows("select outstanding from claims where debtor > 1000"))
                    .containsExactly("0");
            tables.requireProvedStatements(network);
        }
    }

    @Test
    void aRescueDuringTheFirstLoadSpoilsNoBalanceAndStopsNothing(@TempDir Path folder) throws Exception {
        var early = new MirroredTables(folder.resolve("early.db").toString());
        var late = new MirroredTables(folder.resolve("late.db").toString());
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("pay bob 1 --as alice --node " + network.config().api());
            Stream.of(early, late).forEach(tables -> network.succeeds(command(tables) + " --once"));
            network.stopFirst();
            payRowsOfOne(network, 2, 40, folder.resolve("lost.csv"));
            for (MirroredTables tables : List.of(early, late)) {
                network.succeeds(command(tables) + " --once");
                putTheReadsBeforeTheFeed(tables);
            }
            FolderAfterARescueTest.rescueFromTheFirstDisk(network);

            try (var _ = RunningCommand.start(network, command(early))) {
                early.await(
                        "select balance from accounts where account = 2 and not exists (select 1 from lines where account = 2)",
                        "1000");
            }
            payRowsOfOne(network, 1, 50, folder.resolve("kept.csv"));
            network.succeeds(command(late) + " --once");
            late.requireProvedStatements(network);
        }
    }

    private static void payRowsOfOne(SmallNetwork network, long payee, int rows, Path sheet) throws IOException {
        Files.writeString(sheet, "account,credits\n" + (AccountName.of(payee) + ",1\n").repeat(rows));
        network.succeeds("pay " + sheet + " --as alice --run " + sheet.getFileName());
    }

    private static void putTheReadsBeforeTheFeed(MirroredTables tables) {
        try (var database = new Database(DatabaseAddress.parse(tables.address()))) {
            database.run("update accounts set balance = null");
            database.run("update mirror set time = null");
            database.commit();
        }
    }

    @Test
    void aNewMirrorHasTheClosedAccounts(@TempDir Path folder) throws Exception {
        var tables = new MirroredTables(folder.resolve("books.db").toString());
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("member close --as carol");
            network.succeeds("member close --now --as carol");
            network.succeeds(command(tables) + " --once");
            assertThat(tables.rows("select balance from accounts where account = 2"))
                    .containsExactly("1000");
        }
    }

    private static String command(MirroredTables tables) {
        return commandWithoutTexts(tables) + " --texts";
    }

    private static String commandWithoutTexts(MirroredTables tables) {
        return "mirror --coop 0 --as operator0 --to " + tables.address();
    }

    private static void follows(SmallNetwork network, MirroredTables tables, Callable<?> meanwhile) throws Exception {
        network.succeeds("pay bob 5 --reference a\0';b --public --as alice");
        network.succeeds("space post 0 regretted --as alice");
        network.succeeds("claim invoice alice No.7 50 --due 2026-01-31 --as bob");
        try (var mirror = RunningCommand.start(network, command(tables))) {
            tables.await(BOBS_BALANCE, "1005");
            followsSpaces(network, tables);
            followsClaims(network, tables);
            meanwhile.call();
            followsMembers(network, tables);
            network.succeeds(command(tables) + " --once");
            network.succeeds("pay bob 1 --beside-debts --as carol");
            assertThat(mirror.process().waitFor()).isOne();
            assertThat(mirror.log()).content().contains("another mirror has taken this database over");
        }
        resumesAfterKills(network, tables);
    }

    private static void followsSpaces(SmallNetwork network, MirroredTables tables) throws InterruptedException {
        String posts = "select space, text from posts order by post";
        tables.await(posts, "0 regretted");
        network.succeeds("space create Garden --as bob");
        network.succeeds("space post 1 beans --as bob");
        network.succeeds("space erase 0 --as alice");
        network.succeeds("space join 1 --as carol");
        network.succeeds("space role 1 carol moderator --as bob");
        tables.await(posts, "0 null", "1 beans");
        tables.await(
                "select name, account, role from roles join spaces using (space) where space = 1 order by 2",
                "Garden 1 admin",
                "Garden 2 moderator");
    }

    private static void followsClaims(SmallNetwork network, MirroredTables tables) throws InterruptedException {
        String arrears = "select debtor, name, due, outstanding from arrears where kind = 'invoice'";
        tables.await("select consent from claims", "offered");
        assertThat(tables.rows(arrears)).isEmpty();
        network.succeeds("claim accept bob No.7 50 --as alice");
        network.succeeds("claim pay bob No.7 20 --as alice");
        tables.await(arrears, "0 No.7 2026-01-31 30");
        tables.await("select debtor, outstanding from debts", "0 30");
        network.succeeds("claim pay bob No.7 --as alice");
        tables.await(arrears);

        String link = network.succeeds("claim invoice anybody Raffle 9 --as bob")
                .lines()
                .toList()
                .getLast();
        String raffle = "select paid, outstanding from claims where name = 'Raffle'";
        tables.await(raffle, "0 9");
        network.succeeds("link pay " + link + " 4 --paid 0 --as carol");
        tables.await(raffle, "4 5");
        network.succeeds("link pay " + link + " 5 --paid 4 --as alice");
        tables.await(raffle, "9 0");

        network.succeeds("mandate monthly Stranger bob 9000 --as alice");
        tables.await("select name from rents", "Stranger");
        assertThat(tables.rows("select name from claims where outstanding > 0")).isEmpty();
        network.succeeds("mandate monthly Rent bob 2000 --as carol");
        network.fails("mandate collect carol --as bob");
        tables.await("select name from rents order by name", "Rent", "Stranger");
        tables.await("select distinct debtor, name, outstanding from claims where outstanding > 0", "2 Rent 2000");
        network.succeeds("mandate cancel Stranger --as alice");
        tables.await("select name from rents", "Rent");
    }

    private static void followsMembers(SmallNetwork network, MirroredTables tables) throws InterruptedException {
        network.succeeds("key new dana");
        network.succeeds("enrol dana --as steward");
        network.succeeds("pay dana 7 --as alice");
        network.succeeds("key new other");
        network.succeeds("roster appoint-steward other --as operator1");
        String dana = "select balance from accounts where account = "
                + network.wallet().account("dana") + " and left_position is ";
        tables.await(dana + "null", "7");
        network.succeeds("member move 1 --as dana");
        network.succeeds("member admit dana --as other");
        network.succeeds("pay dana 8 --as alice");
        network.succeeds("pay other 9 --as alice");
        tables.await("select credit from trial_balance where name = 'other accounts'", "17");
        tables.await(dana + "not null", "7");
        network.succeeds("member move 0 --as dana");
        network.succeeds("member admit dana --as steward");
        tables.await(dana + "null", "15");
    }

    private static void resumesAfterKills(SmallNetwork network, MirroredTables tables) throws Exception {
        Wallet wallet = network.wallet();
        var isOver = new AtomicBoolean();
        try (LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
            List<Member> members = Stream.of("alice", "bob")
                    .map(name -> client.member(
                                    wallet.account(name), wallet.key(name).secret())
                            .join())
                    .toList();
            CompletableFuture<?> load = CompletableFuture.runAsync(() -> {
                while (!isOver.get()) {
                    IntStream.range(0, 20)
                            .mapToObj(index -> client.submit(
                                    members.get(index % 2).sign(new Operation.Transfer(1 - index % 2, 3))))
                            .toList()
                            .forEach(CompletableFuture::join);
                }
            });
            for (int kill = 0; kill < 3; kill++) {
                String before = tables.rows("select position from mirror").getFirst();
                try (var _ = RunningCommand.start(network, command(tables))) {
                    tables.await("select count(*) from mirror where position > " + before, "1");
                    Thread.sleep(170L * kill);
                }
            }
            isOver.set(true);
            load.join();
        }
        network.succeeds("pay bob 2 --beside-debts --as carol");
        network.succeeds(command(tables) + " --once");
        tables.requireProvedStatements(network);
    }

    private static void goesBackAfterARescue(SmallNetwork network, MirroredTables tables) throws Exception {
        network.succeeds("pay steward 1 --as alice --node " + network.config().api());
        long balance = Long.parseLong(tables.rows(BOBS_BALANCE).getFirst());
        List<String> accounts = tables.rows("select account from accounts order by 1");
        network.stopFirst();
        network.succeeds("key new ghost");
        List.of(
                        "pay bob 700 --beside-debts --as alice",
                        "enrol ghost --as steward",
                        "space post 1 lost --as bob",
                        "claim invoice carol Lost 5 --as bob")
                .forEach(network::succeeds);
        try (var _ = RunningCommand.start(network, command(tables))) {
            tables.await("select count(*) from posts, claims where text = 'lost' and name = 'Lost'", "1");
            tables.await(BOBS_BALANCE, String.valueOf(balance + 700));
        }
        FolderAfterARescueTest.rescueFromTheFirstDisk(network);
        network.succeeds("pay bob 11 --as steward");
        network.succeeds("space post 1 kept --as carol");

        network.succeeds(command(tables) + " --once");
        assertThat(tables.rows(BOBS_BALANCE)).containsExactly(String.valueOf(balance + 11));
        assertThat(tables.rows("select account from accounts order by 1")).isEqualTo(accounts);
        assertThat(tables.rows("select text from posts order by post")).containsExactly("null", "beans", "kept");
        assertThat(tables.rows("select name from claims")).contains("No.7").doesNotContain("Lost");
        tables.requireProvedStatements(network);
    }
}
