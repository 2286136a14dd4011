package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.AccountName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Schedules on a private network. Alice, Bob, Carol and the steward are the accounts 0 to 3. */
@Timeout(400)
class ScheduleCommandsTest {
    private static final LocalDate PAYDAY =
            YearMonth.now(ZoneOffset.UTC).plusMonths(2).atDay(1);

    @Test
    void aRefusedScheduleKeepsNoCreditsFromLaterOnes(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            LocalDate today = LocalDate.now(ZoneOffset.UTC);
            network.succeeds("pay steward 990 --as alice");
            network.succeeds("claim invoice alice No.7 300 --as carol");
            Files.writeString(folder.resolve("supplier.csv"), "account,credits,reference\n2-92,300,No.7\n");
            Files.writeString(folder.resolve("short.csv"), "account,credits\n1-95,200\n");
            Files.writeString(folder.resolve("long.csv"), "account,credits\n" + "1-95,2\n".repeat(70));
            network.fails("schedule add @supplier.csv --run Supplier --as alice");
            for (String name : List.of("short", "long")) {
                network.fails(
                        "schedule add @%s.csv --run %s --on %s --as-well --as alice".formatted(name, name, today));
            }
            network.succeeds("pay alice 690 --as steward");
            network.succeeds("claim pay carol No.7 300 --as alice");

            assertThat(network.fails("schedule send --as alice")).doesNotContain("cannot pay 200", "cannot pay 140");
            assertThat(network.succeeds("balance bob")).contains("has 1,340 credits");
        }
    }

    @Test
    void aMirrorSendsWhatHasFallenDueOnceAndItsBooksAddUp(@TempDir Path folder) throws Exception {
        var tables = new MirroredTables(folder.resolve("books.db").toString());
        String mirror = "mirror --coop 0 --as operator0 --send-as shop --to @books.db";
        Files.writeString(folder.resolve("wages.csv"), "account,credits\n" + (AccountName.of(1) + ",1\n").repeat(300));
        Files.writeString(
                folder.resolve("swap.csv"),
                "Paid by,Account,Credits\n%1$s,%2$s,7\n%2$s,%1$s,4\n".formatted(AccountName.of(0), AccountName.of(2)));
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("key new shop");
            network.succeeds("enrol shop --as steward");
            network.succeeds("pay shop 400 --as carol");
            network.succeeds("access officers alice bob carol --quorum 2 --as shop");
            String wages = "schedule add @wages.csv --run Wages --on " + PAYDAY + " --for shop --as-well --as ";
            String fingerprint = network.succeeds(wages + "alice").replaceFirst("(?s).*Fingerprint (\\w+).*", "$1");
            assertThat(network.fails(wages.replace("--on", "--through") + "bob"))
                    .contains("other rows or days");
            assertThat(network.succeeds("schedule approve " + fingerprint + " --for shop --as bob"))
                    .contains("From its first day");
            assertThat(network.succeeds("schedule send --as shop")).contains("Nothing that is approved is due");

            assertThat(network.fails("schedule add bob 1 --run Early --on " + PAYDAY.minusYears(1) + " --as alice"))
                    .contains("is past");
            network.succeeds("claim invoice alice Bonus 1 --as bob");
            Files.writeString(folder.resolve("bonus.csv"), "account,credits,reference\n#1-95,2,Bonus\n");
            assertThat(network.fails("schedule add @bonus.csv --run Bonus --as alice"))
                    .contains("row 1 stops them all");
            network.succeeds("schedule cancel Bonus --as alice");
            network.succeeds("claim decline bob Bonus --as alice");

            assertThat(network.fails("pay @swap.csv --as alice")).contains("schedule add");
            assertThat(network.succeeds("schedule add @swap.csv --run Swap --as alice"))
                    .contains("waits for the others");
            assertThat(network.succeeds("schedule add @swap.csv --run Swap --by alice --as carol"))
                    .contains("sends the schedule");
            assertThat(network.fails("schedule add @swap.csv --run Swap --as alice"))
                    .contains("a name is paid once");

            network.succeeds("schedule add bob 60 --run Deposit --hold-through " + PAYDAY.minusDays(1)
                    + " --arbiter bob --as alice");
            network.succeeds("schedule add bob 5 --run Pledge --hold-through 2099-01-01 --as alice");
            assertThat(network.fails("schedule return Deposit --as alice"))
                    .contains("only its recipient or its arbiter");
            network.succeeds("schedule release Deposit --part 10 --of 60 --as bob");
            assertThat(network.fails("schedule release Deposit --part 10 --of 60 --as bob"))
                    .contains("another amount is held");
            network.succeeds("rent offer carol 20 --from " + PAYDAY + " --as shop");
            network.succeeds("rent accept shop 20 --as carol");
            network.succeeds(mirror + " --once");
            assertThat(tables.rows("select name, amount from escrows where account = 0 order by name"))
                    .containsExactly("Deposit 50", "Pledge 5");
            assertThat(tables.rows("select name, row_count, approved from schedules"))
                    .containsExactly("Wages 300 300");

            network.skipTo(PAYDAY.plusDays(1));
            try (var _ = RunningCommand.start(network, mirror)) {
                tables.await(
                        "select count(*) from (select name from schedules union all select name from escrows where account = 0) as due",
                        "1");
            }
            network.succeeds(mirror + " --once");

            assertThat(
                            tables.rows(
                                    "select reference, count(*), sum(change) from lines where change <> 0 and reference <> '' and account <> 2 group by reference, account order by reference, account"))
                    .containsExactly(
                            "Deposit (held) 1 -60",
                            "Deposit (released) 1 10",
                            "Deposit (returned) 1 50",
                            "Pledge (held) 1 -5",
                            "Rent 1 20",
                            "Swap 2 -3",
                            "Wages 300 300",
                            "Wages 300 -300");
            assertThat(tables.rows("select sum(debit) - sum(credit) from trial_balance"))
                    .containsExactly("0");
            network.stopFirst();
            network.succeeds("audit " + network.files.configFile());
            network.startFirst();
        }
    }
}
