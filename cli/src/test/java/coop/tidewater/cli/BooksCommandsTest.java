package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.YearMonth;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A treasury's books on a private network. Alice, Bob, Carol and the steward are the accounts 0 to 3. */
@Timeout(400)
class BooksCommandsTest {
    private static final YearMonth MONTH = YearMonth.now().plusMonths(1);
    private static final String SHOP = "8-74";
    private static final String AUDITOR = "auditor";

    @Test
    void anAuditorReadsAndVerifiesWhatWasBilledSharedAndPaid(@TempDir Path folder) throws Exception {
        Files.writeString(
                folder.resolve("members.csv"),
                "Account;Name;Hours\n0-98;=Alice;7,5\n#1-95;Bob, Jr.;7,5\n#3-89;Steward;\n#2-92;Carol;7,5\nTotal;;22,5\n");
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("key new shop");
            network.succeeds("enrol shop --as steward");
            network.succeeds("pay shop 400 --as carol");
            network.succeeds("access officers alice bob carol --quorum 2 --as shop");
            String mirror = "mirror --account shop --as shop --once --to @books.db";
            network.succeeds(mirror);

            String heating = "claim invoice @members.csv Heating --for shop --as alice --share ";
            assertThat(network.succeeds(heating + 50)).contains("3 of 3 rows hold");
            network.succeeds("claim pay shop Heating 17 --as bob");
            assertThat(network.fails(heating + 50)).contains("all were sent before");
            assertThat(network.fails(heating + 60)).contains("other amounts");
            network.succeeds("rent offer alice 20 --from " + MONTH.atDay(1) + " --as shop");
            network.succeeds("rent accept shop 20 --as alice");
            network.succeeds("claim pay shop Rent --month " + MONTH + " --as alice");
            network.succeeds("pay shop 3 --reference Rent --public --as steward");
            String dividend = " @members.csv --share 100 --run Dividend ";
            network.succeeds("mandate run" + dividend + "--for shop --as alice");
            network.succeeds("schedule add @members.csv --share 2 --run Bonus --for shop --as alice");
            network.succeeds("mandate run" + dividend + "--for shop --as bob");
            network.succeeds("pay" + dividend + "--as shop");

            Terminal auditor = folderOfTheSteward(network);
            network.succeeds("access reader steward --for shop --as alice");
            auditor.fails(AUDITOR, "statement " + SHOP);
            assertThat(network.succeeds("access reader steward --for shop --as bob"))
                    .contains("may be read by 3-89");
            auditor.succeeds(AUDITOR, "statement " + SHOP + " --debts --names @members.csv --out @books.csv");
            assertThat(auditor.succeeds(AUDITOR, "claim list " + SHOP)).contains("Heating");
            assertThat(auditor.succeeds(AUDITOR, "schedule list " + SHOP)).contains("Bonus");
            assertThat(Files.readAllLines(folder.resolve("books.csv")).stream().map(line -> line.split(",", 3)[2]))
                    .containsExactly(
                            "what,counterparty,reference,change,balance,debt,month,name",
                            "closing balance,,,,340,,,",
                            "paid,#2-92,Dividend,-33,340,,,Carol",
                            "paid,#1-95,Dividend,-33,373,,,\"Bob, Jr.\"",
                            "paid,0-98,Dividend,-34,406,,,'=Alice",
                            "received,#3-89,Rent,3,440,,,Steward",
                            "received,0-98,Rent,20,437,rent," + MONTH + ",'=Alice",
                            "received,#1-95,Heating,17,417,invoice,,\"Bob, Jr.\"",
                            "received,#2-92,,400,400,,,Carol",
                            "opening balance,,,,0,,,");
            requireChangesToShow(network, folder.resolve("books.csv"));
            network.succeeds(mirror);
            assertThat(
                            new MirroredTables(folder.resolve("books.db").toString())
                                    .rows(
                                            "select reference, kind, coalesce(month, '-') from lines join paid_debts using (position) order by position"))
                    .containsExactly("Heating invoice -", "Rent rent " + MONTH);

            String audit = "mirror --account " + SHOP + " --as steward --once --to @audit.db";
            auditor.succeeds(AUDITOR, audit);
            network.fails("pay bob 1 --reference Gift --from shop --as steward");
            network.fails("access halt --for shop --as steward");
            network.fails("schedule cancel Bonus --for shop --as steward");
            network.fails("claim invoice bob Fine 1 --for shop --as steward");
            network.succeeds("access reader steward --remove --for shop --as carol");
            assertThat(auditor.fails(AUDITOR, audit)).contains("commons access reader");
        }
    }

    /** A command reads with any key in its folder. */
    private static Terminal folderOfTheSteward(SmallNetwork network) throws Exception {
        Files.createDirectories(network.folder.resolve(AUDITOR).resolve("keys"));
        for (String file : List.of("client.conf", "keys/steward.key")) {
            Files.copy(
                    network.folder.resolve(SmallNetwork.WALLET).resolve(file),
                    network.folder.resolve(AUDITOR).resolve(file),
                    StandardCopyOption.COPY_ATTRIBUTES);
        }
        return new Terminal(network.folder);
    }

    private static void requireChangesToShow(SmallNetwork network, Path file) throws Exception {
        String saved = Files.readString(file);
        assertThat(network.succeeds("verify @books.csv")).contains("NOT covered by the proof: debt, month, name");
        Files.writeString(file, saved.replace(",-34,406,", ",-34,4060,"));
        assertThat(network.fails("verify @books.csv")).contains("line 5");
        Files.writeString(file, saved.replace(",Steward", ",\"Steward"));
        assertThat(network.fails("verify @books.csv")).contains("line 6");
    }
}
