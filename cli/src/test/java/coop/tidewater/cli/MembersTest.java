package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Links, guardians, officers and mandates, by the command. One network serves all, since starting one takes longest. */
@Timeout(300)
class MembersTest {
    @Test
    void joinsPaysRecoversAndRunsATreasury(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder)) {
            joinsByLinkAndIsPaidByRequest(network, folder);
            collectsTheRentOnce(network);
            moderates(network);
            recovers(network);
            approvesARun(network, folder);
        }
    }

    private static void joinsByLinkAndIsPaidByRequest(SmallNetwork network, Path folder) {
        String invitation = lastLine(network.succeeds("link invite Dana --as steward"));
        var elsewhere = new Terminal(folder);
        String name = lastLine(elsewhere.succeeds("dana", "link join " + invitation + " dana"));
        assertThat(elsewhere.fails("thief", "link join " + invitation + " thief"))
                .contains("used already");

        String request = lastLine(elsewhere.succeeds("dana", "link request " + name + " 12 --reference loaves"));
        assertThat(network.fails("link pay " + request + " 13 --as alice")).contains("is for 12 credits");
        assertThat(network.succeeds("link pay " + request + " 12 --as alice"))
                .contains("vouches for as \"Dana\", asks for 12 credits for \"loaves\"");
        assertThat(elsewhere.succeeds("dana", "balance dana")).contains("has 12 credits");
        assertThat(network.fails("link name bob Landlord --as alice")).contains("only a steward");
    }

    private static void collectsTheRentOnce(SmallNetwork network) throws IOException {
        assertThat(network.succeeds("mandate monthly Rent bob 300 --as alice"))
                .contains("may pay 300 credits a month to 1-95");
        assertThat(network.fails("pay bob 300 --as alice"))
                .contains("something that you owe them", "claim pay 1-95 'Rent'");
        Files.writeString(
                network.folder.resolve("bills.csv"), "account,credits,reference\n2-92,5,Eggs\n1-95,300,May\n");
        assertThat(network.fails("pay @bills.csv --as alice"))
                .contains("nothing was sent", "line 3: this may be for something that is owed");
        assertThat(network.fails("pay bob 300 --reference Deposit --as alice")).contains("add --beside-debts");
        network.succeeds("pay bob 300 --reference Deposit --beside-rent --as alice");
        assertThat(network.succeeds("mandate collect --new --as bob")).contains("All that was due is paid");
        assertThat(network.succeeds("list tenants bob")).contains("0-98 \"Rent\", 300 credits a month", "all 1 of");
        Files.writeString(
                network.folder.resolve("bills.csv"), "account,credits,reference\n2-92,5,Eggs\n1-95,300,RENT\n");
        assertThat(network.succeeds("pay @bills.csv --as alice")).contains("Line 3 was left out");
        assertThat(network.fails("mandate collect alice carol --as bob"))
                .contains("no monthly payment to collect from 2-92");
        network.succeeds("mandate monthly Rent bob 5000 --as carol");
        assertThat(network.fails("mandate collect carol --as bob")).contains("the payer has too few");
        assertThat(network.succeeds("statement carol")).contains("refused: payer short,#1-95,Rent");
        assertThat(network.succeeds("mandate collect alice --as alice")).contains("Nothing is due");
        assertThat(network.succeeds("mandate cancel Rent --as alice")).doesNotContain("may pay");
    }

    private static void moderates(SmallNetwork network) {
        assertThat(network.succeeds("space find SQUARE")).contains("Space 0, \"Town square\"");
        // Post 0 is the deposit's sealed reference.
        network.succeeds("space post 0 hello --as alice");
        network.succeeds("space post 0 spam --answer 1 --as bob");
        assertThat(network.succeeds("space read 0")).contains(">>1 spam");
        network.succeeds("space erase 2 --as steward");
        network.succeeds("space ban 0 bob --as steward");
        assertThat(network.fails("space remove 0 bob --as steward")).contains("--lift-ban");
        assertThat(network.fails("space join 0 --as bob")).contains("banned");
        assertThat(network.succeeds("list bans 0")).contains("1-95 is banned");
        assertThat(network.succeeds("list members 0"))
                .contains("0-98", "That is all")
                .doesNotContain("1-95");
        assertThat(network.succeeds("list accounts 0")).contains("0-98");
        assertThat(network.succeeds("space read 0 --from 1")).contains("hello").doesNotContain("post 2");
        network.succeeds("space remove 0 bob --lift-ban --as steward");
        network.succeeds("space join 0 --as bob");
    }

    private static void recovers(SmallNetwork network) throws IOException {
        network.succeeds("access guardians bob carol --delay 1 --as alice");
        assertThat(network.succeeds(
                        "access revoke " + network.wallet().key("bob").secret().publicKey() + " --dry-run --as alice"))
                .contains("would take effect at", "1-95 is no longer a guardian", "2-92 is no longer a guardian");
        network.succeeds("key new tablet");
        network.succeeds("key add tablet --as alice");
        network.succeeds("pay bob 1 --as tablet");
        network.succeeds("key new phone");
        assertThat(network.succeeds("access recover phone --for alice --as bob"))
                .contains("locked");
        network.succeeds("access recover phone --for alice --as carol");
        for (int count = 0; network.succeeds("account alice").contains("locked"); count++) {
            network.succeeds("pay carol 1 --as bob --reference " + count);
        }
        network.succeeds("pay carol 1 --as bob --node " + network.config().api());
        try (var json = URI.create("http://" + network.config().api() + "/v1/accounts/0")
                .toURL()
                .openStream()) {
            assertThat(new String(json.readAllBytes(), StandardCharsets.UTF_8))
                    .contains("\"" + network.wallet().key("phone").secret().publicKey() + "\"");
        }
        network.succeeds("key link phone alice");
        network.succeeds("pay bob 1 --as phone --reference new");
        assertThat(network.fails("pay bob 1 --as tablet --reference old")).contains("has another key");
    }

    private static void approvesARun(SmallNetwork network, Path folder) throws IOException {
        Files.writeString(folder.resolve("wages.csv"), "account,credits\n1-95,70\n0-98,30\n");
        network.succeeds("access officers bob carol --as steward");
        assertThat(network.fails("pay bob 1 --as steward")).contains("no mandate");
        network.succeeds("mandate run @/wages.csv --for steward --as bob");
        assertThat(network.fails("pay @/wages.csv --as steward")).contains("have not approved", "as of position");
        network.succeeds("mandate run @/wages.csv --for steward --as carol");
        assertThat(network.succeeds("pay @/wages.csv --as steward")).contains("2 of 2 rows done");

        String invoice = "pay alice 7 --reference No.7 --from steward --as ";
        assertThat(network.succeeds(invoice + "bob")).contains("not yet");
        assertThat(network.succeeds(invoice + "carol")).contains(": done.");
        assertThat(network.fails(invoice + "bob")).contains("paid already");
        List.of("bob", "carol")
                .forEach(officer -> network.succeeds("mandate allowance Supplies bob 5 --for steward --as " + officer));
        assertThat(network.succeeds("pay alice 5 --reference Salt --from steward --as bob"))
                .contains(": done.");
    }

    private static String lastLine(String output) {
        return output.lines().toList().getLast();
    }
}
