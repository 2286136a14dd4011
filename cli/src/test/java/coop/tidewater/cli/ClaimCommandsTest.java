package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Patience;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.protocol.action.Action;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Invoices, arrears and departures, by the command, at nodes that show each account only to its own. */
@Timeout(300)
class ClaimCommandsTest {
    @Test
    void billsCollectsAndForgives(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            paysAnInvoiceOnceInAll(network);
            refunds(network);
            movesClosesAndExports(network);
            keepsArrears(network);
        }
    }

    @Test
    void keepsTheMonthsApart(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, false)) {
            YearMonth first = YearMonth.now(ZoneOffset.UTC).plusMonths(1);
            network.skipTo(first.atDay(27));
            network.succeeds("access officers bob carol --as steward");
            for (String officer : List.of("bob", "carol")) {
                network.succeeds("mandate monthly Shop alice 10 --for steward --as " + officer);
            }
            network.succeeds("mandate monthly Rent bob 100 --as alice");
            network.succeeds("pay bob 50 --reference Rent --public --as carol");
            assertThat(network.fails("mandate monthly Rent bob 50 --as carol --from " + first.plusMonths(1)))
                    .contains("has been paid for \"Rent\"", "--from " + first.plusMonths(2));
            network.succeeds("mandate monthly Rent bob 50 --as carol --from " + first.plusMonths(2));
            assertThat(network.fails("pay bob 20 --reference Rent --as carol"))
                    .contains("--month " + first.plusMonths(2));
            assertThat(network.fails("pay bob 20 --reference Rent --beside-rent --as carol"))
                    .contains("has not begun");
            for (int month = 0; month < 2; month++) {
                for (String officer : List.of("bob", "carol")) {
                    network.succeeds("claim pay alice Shop --for steward --as " + officer);
                }
                network.skipTo(first.plusMonths(month + 1).atDay(15));
            }
            for (int repeat = 0; repeat < 2; repeat++) {
                network.succeeds("mandate collect carol --as bob");
            }
            assertThat(network.fails("claim pay bob Rent --as carol")).contains("no such open claim");
            assertThat(network.succeeds("balance carol")).contains("has 900 credits");
            network.succeeds("claim pay alice Shop 10 --for steward --as bob");
            assertThat(network.succeeds("claim pay alice Shop 10 --left 10 --for steward --as carol"))
                    .contains(": done");

            Files.writeString(
                    network.folder.resolve("bills.csv"), "account,credits,reference\n1-95,301,Rent\n1-95,200,Rent\n");
            assertThat(network.fails("pay @bills.csv --as alice")).contains("more than is left", "1 of 2 rows done");
            network.succeeds("mandate cancel Rent --as alice");
            network.succeeds("mandate monthly Rent bob 110 --as alice");
            assertThat(network.succeeds("claim list alice")).contains("Owed by it: 1, with 100 credits left");
        }
    }

    @Test
    void aRenamedRentDoesNotOweItsMonthAgain(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, false)) {
            network.succeeds("mandate monthly Rent bob 100 --as alice");
            network.succeeds("mandate collect alice --as bob");
            network.succeeds("mandate monthly Garage bob 10 --as alice");
            network.succeeds("mandate cancel Rent --as alice");

            assertThat(network.fails("mandate monthly Flat bob 100 --as alice")).contains("takes its place", "--from");
            network.succeeds("mandate monthly Flat bob 100 --beside-rent --as alice");
        }
    }

    @Test
    void theRestOfAMonthIsCollectedAfterItsRentWasRaised(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, false)) {
            network.succeeds("mandate monthly Rent bob 100 --as alice");
            network.succeeds("pay bob 30 --reference Rent --as alice");
            network.succeeds("mandate cancel Rent --as alice");
            network.succeeds("mandate monthly Rent bob 120 --as alice --from "
                    + YearMonth.now(ZoneId.systemDefault()).plusMonths(1));

            assertThat(network.succeeds("mandate collect alice --as bob")).contains("70 credits");
        }
    }

    @Test
    void aRentIsPaidByHandOnlyOnThePayersWordThatItIsSomethingElse(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, false)) {
            network.succeeds("mandate monthly Rent bob 100 --as alice");
            assertThat(network.fails("pay bob 100 --reference Flat --as alice")).contains("claim pay 1-95 'Rent'");
            network.succeeds("pay bob 100 --reference Flat --beside-rent --as alice");

            network.succeeds("claim pay bob Rent --as alice");
        }
    }

    @Test
    void aBookkeeperWhoMayNotReadPaysAnInvoice(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("access officers bob carol --as steward");
            for (String officer : List.of("bob", "carol")) {
                network.succeeds("mandate allowance Petty alice 100 --for steward --as " + officer);
            }
            network.succeeds("claim invoice steward No.7 40 --as bob");
            Files.createDirectories(folder.resolve("desk/keys"));
            for (String file : List.of("client.conf", "keys/alice.key")) {
                Files.copy(
                        network.wallet().path().resolve(file),
                        folder.resolve("desk").resolve(file));
            }

            new Terminal(folder)
                    .succeeds(
                            "desk",
                            "claim pay 1-95 No.7 25 --as alice --for "
                                    + AccountName.of(network.wallet().account("steward")));
        }
    }

    @Test
    void aRepeatFinishesAPaymentOfAllThatWasLeft(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, false);
                var client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
            network.succeeds("mandate monthly Rent bob 100 --as alice");
            String signed = network.succeeds("claim pay bob Rent --sign-only --as alice")
                    .strip();
            Action action = Action.of(HexFormat.of().parseHex(signed));
            Files.writeString(
                    new Outbox(client, network.wallet().path()).folder().fileOf(action), signed + "\n");
            long position = client.submit(action).join().position();

            assertThat(network.fails("claim pay bob Rent --as alice")).contains("Position " + position + ":");

            network.succeeds("mandate monthly Shed carol 60 --as alice");
            String part = network.succeeds("claim pay carol Shed 25 --sign-only --as alice")
                    .strip();
            Action ofPart = Action.of(HexFormat.of().parseHex(part));
            client.submit(ofPart).join();
            network.succeeds("space post 0 Later --as alice"); // No later read is from before the part.
            Files.writeString(
                    new Outbox(client, network.wallet().path()).folder().fileOf(ofPart), part + "\n");
            assertThat(network.succeeds("claim pay carol Shed --as alice")).contains("pays 35 credits");
        }
    }

    private static void paysAnInvoiceOnceInAll(SmallNetwork network) throws IOException {
        String bill = "claim invoice alice No.7 50 --due 2026-01-31 --as bob";
        String link = network.succeeds(bill).lines().toList().getLast();
        assertThat(network.succeeds(bill)).contains("there already", link);
        assertThat(network.fails("claim pay bob No.7 --as alice")).contains("say how much");
        assertThat(network.succeeds("claim arrears bob")).contains("In arrears: 0");
        network.succeeds("claim accept bob no.7 50 --as alice");
        network.succeeds("link pay " + link + " 20 --as carol");
        assertThat(network.succeeds("claim arrears bob")).contains("0-98, the invoice \"No.7\": 30 credits left of 50");
        assertThat(network.succeeds("claim list alice")).contains("Owed by it: 1, with 30 credits left");

        var outsider = new Wallet(network.folder.resolve("carol"));
        outsider.save(network.wallet().network());
        outsider.link(network.wallet().key("carol"), 2);
        var terminal = new Terminal(network.folder);
        assertThat(terminal.fails("carol", "claim list 1-95")).doesNotContain("No.7");
        assertThat(terminal.succeeds("carol", "link show " + link)).contains("Only its two parties");

        assertThat(network.fails("link pay " + link + " 50 --as alice")).contains("more than is left");
        network.succeeds("claim pay bob No.7 --as alice");
        assertThat(network.fails("link pay " + link + " 30 --as carol")).contains("paid already");
        assertThat(network.succeeds("link show " + link)).contains("Nothing is left");
        assertThat(network.fails(bill)).contains("50 credits paid", "another name");
    }

    private static void refunds(SmallNetwork network) {
        network.succeeds("claim refund alice No.7 30 --as bob");
        network.succeeds("claim pay alice No.7 --as bob");
        assertThat(network.fails("claim pay alice No.7 --as bob")).contains("no such open claim");
        assertThat(network.succeeds("balance alice")).contains("has 1,000 credits");
    }

    private static void keepsArrears(SmallNetwork network) throws IOException {
        for (String name : List.of("Rent", "Gas", "Water", "Heat", "Shed")) {
            network.succeeds("mandate monthly " + name + " bob 100 --as alice");
        }
        network.succeeds("mandate monthly Rent bob 2000 --as carol");
        network.succeeds("pay bob 40 --reference rent --as alice");
        assertThat(network.succeeds("mandate collect --as bob")).contains("as tenants yet: 2.");
        assertThat(network.fails("mandate collect --new --as bob"))
                .contains("5 of 6 payments are made, for 460 credits", "the payer has too few");

        network.succeeds("mandate monthly Spite bob 9000000 --as steward");
        network.succeeds("pay bob 1 --reference Spite --as steward");
        network.skipToNextMonth();
        assertThat(network.succeeds("claim list bob")).contains("not yet collected: 2,");
        network.succeeds("claim arrears bob --out @arrears.csv");
        assertThat(Files.readAllLines(network.folder.resolve("arrears.csv"))).hasSize(1 + 5 + 2);
        for (int later = 0; later < 2; later++) {
            network.succeeds("claim forgive carol Rent 1900 --as bob --month "
                    + YearMonth.now(ZoneOffset.UTC).plusMonths(later));
        }
        assertThat(network.succeeds("mandate collect --as bob")).contains("7 of 7 payments are made, for 700 credits");
        assertThat(network.succeeds("claim arrears bob")).contains("In arrears: 0", "as tenants yet: 1.");
    }

    private static void movesClosesAndExports(SmallNetwork network) throws IOException {
        network.succeeds("key new other");
        network.succeeds("roster appoint-steward other --as operator2");
        assertThat(network.fails("member admit alice --as other")).contains("no mandate");
        network.succeeds("member move 2 --as alice");
        network.succeeds("member admit alice --as other");
        assertThat(network.succeeds("account alice")).contains("member of co-op 2");

        network.succeeds("space post 0 Farewell --as alice");
        network.succeeds("claim invoice carol Stove 9 --as alice");
        assertThat(network.fails("member close --now --as alice")).contains("nothing was sent");
        assertThat(network.succeeds("member close --as alice"))
                .contains("NOT closed yet", "it has 1,000 credits", "still owed by 2-92");
        assertThat(network.succeeds("member close --now --as alice")).contains("It is closed");
        assertThat(network.fails("pay alice 1 --as bob")).contains("the account is closed");

        network.succeeds("member export alice @alice.zip");
        try (var zip = FileSystems.newFileSystem(network.folder.resolve("alice.zip"))) {
            assertThat(zip.getPath("posts/0.txt")).hasContent("Farewell");
            assertThat(zip.getPath("claims.csv")).content().contains("invoice,Stove");
            assertThat(zip.getPath("statement.csv")).content().contains("No.7");
            assertThat(zip.getPath("actions.txt")).content().contains("closes 0-98", "accept the invoice");
            assertThat(zip.getPath("account.txt")).content().contains("closed, and once of co-op 2");
        }
        network.succeeds("member move 0 --as alice");
        network.succeeds("member admit alice --as steward");
    }
}
