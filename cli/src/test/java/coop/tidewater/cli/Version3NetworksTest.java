package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Networks that version 3 left at any moment run on, and reach the newest version. migrate/fixtures/README.md says what each holds. */
@Tag("long")
class Version3NetworksTest extends StoredNetworks {
    private static final PackedFolders FIXTURES = new PackedFolders("version-3.tar.xz");

    enum Moment {
        STOPPED,
        UNSENT,
        UNANSWERED,
        KILLED,
        SHARDS_ONLY,
        RECODING,
        LATE_DISK
    }

    Version3NetworksTest() {
        super(FIXTURES, Instant.parse("2027-03-16T12:00:00Z"));
    }

    @ParameterizedTest
    @EnumSource
    void everyReceiptIsStillThereAndTheNetworkGoesOnInTheNewestVersion(Moment moment) throws Exception {
        unpack(moment);

        // The first actions are months old, so no node finds them by their ids.
        assertThatItGoesOnWithItsReceipts(80, false);
    }

    @ParameterizedTest
    @EnumSource(names = {"STOPPED", "UNANSWERED", "KILLED"})
    void anAuditRunsAllOfVersion3sBlocksAgainToTheSameRoots(Moment moment) throws IOException {
        unpack(moment);

        assertThat(commons("audit @net/node0/node.conf"))
                .contains("Nothing differs")
                .doesNotContain("Only");
    }

    @Test
    void anAuditFindsOneWrongByteInAShard() throws IOException {
        unpack(Moment.STOPPED);
        assertThat(commons("audit @net/node0/node.conf")).contains("It has its shards of");
        try (Stream<Path> files = Files.walk(folder.resolve("net/node0/data/shards"))) {
            Path part = files.filter(file -> file.toString().contains("/0-part-"))
                    .sorted()
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(part);
            bytes[0] ^= 1;
            Files.write(part, bytes);
        }

        assertThat(new Terminal(folder).fails("net", "audit @net/node0/node.conf"))
                .contains("its shards of 1 of", "period 0")
                .doesNotContain("Nothing differs");
    }

    @ParameterizedTest
    @EnumSource(names = {"STOPPED", "SHARDS_ONLY"})
    void membersFindAllThatTheyHad(Moment moment) throws Exception {
        unpack(moment);
        resume();

        assertThatStatementsAndSpacesAreWhole();
        assertThat(commons("account dana")).contains("100.00 EUR", "Rent");
        assertThat(commons("account farm")).contains("Supplies", "bonus");
        assertThat(commons("account shop")).contains("ELECTION called", "No. 8");
        assertThat(commons("account ward"))
                .contains(wallet.key("found").secret().publicKey().toString());
        commons("mirror --coop 0 --once --as operator0");
    }

    @Test
    void whatWasOwedIsOwedAndWhatWasPaidIsPaid() throws Exception {
        unpack(Moment.STOPPED);
        resume();

        assertThat(commons("claim list erin"))
                .contains(
                        "\"Garage\" for 2027-02: 12.00 EUR left of 20.00 EUR, 3.00 EUR forgiven",
                        "\"Garage\" for 2027-03: 20.00 EUR left",
                        "\"Shed\" for 2027-02: 7.00 EUR left",
                        "\"Parts\": 30.00 EUR left of 40.00 EUR",
                        "\"Offered\": 14.00 EUR left")
                .doesNotContain("\"Garage\" for 2027-01", "\"Shed\" for 2027-03", "Forgiven", "Declined");
        assertThat(commons("claim list dana")).contains("\"Rent\" for 2027-03: 50.00 EUR left");
        assertThat(commons("claim list farm")).contains("\"Seed\": 20.00 EUR left");
        assertThat(commons("claim list carol --settled")).contains("Paid", "Forgiven", "Declined");
        String before = balanceOf("carol");
        refused("link pay " + expected("eggs").getFirst() + " 12 --beside-debts --as erin");
        refused("pay carol 10 --reference Paid --beside-debts --as erin");
        refused("pay carol 11 --reference Forgiven --beside-debts --as erin");
        refused("claim pay carol Seed 10 --for farm --as carol");
        assertThat(refused("pay @net/may.csv --run wages --as alice")).containsIgnoringCase("already");
        assertThat(balanceOf("carol")).isEqualTo(before);

        commons("link pay " + expected("offered").getFirst() + " 14 --as erin");
        commons("link pay " + expected("raffle").getFirst() + " 15 --as bob");
        commons("claim pay carol Parts 30 --as erin");
        commons("pay @net/bonus.csv --run bonus --as farm");
        assertThat(commons("pay dana 6 --reference Half-approved --from farm --as bob"))
                .contains("done");
        assertThat(commons("claim list carol")).doesNotContain("Offered", "Raffle", "Parts");
    }

    @Test
    @ExpectedToFail(
            value = "v5-payments-that-name-nothing: n-109, version 3 kept an ended refund only in the customer's tree",
            withExceptions = AssertionError.class)
    void aSellerSeesTheRefundThatTheyHavePaid() throws Exception {
        unpack(Moment.STOPPED);
        resume();

        assertThat(commons("claim list carol --settled")).contains("the refund \"Paid\"");
    }

    @Test
    void thisReleasePaysBeforeTheVoteAndRepeatsNothingAfterIt() throws Exception {
        unpack(Moment.STOPPED);
        start();
        String link = commons("link request carol 4 --reference Milk").strip();
        List<String> once = List.of(
                "link pay " + link + " 4 --as bob",
                "claim pay carol Parts 7 --as erin",
                "pay carol 2 --reference Garage --as erin",
                "claim pay carol Garage 3 --month 2027-02 --as erin",
                "claim pay alice Shed --as erin");

        assertThat(refused("pay carol 20 --reference April --as erin")).contains("'Garage' --month 2027-04");
        for (String month : List.of("2027-03", "2027-04")) {
            assertThat(refused("claim pay carol Garage --month " + month + " --as erin"))
                    .contains("must first be upgraded");
        }
        once.forEach(this::commons);
        commons("link pay " + link + " 4 --from farm --as alice");
        commons("claim pay carol Seed 10 --paid 10 --for farm --as alice");
        upgrade();

        once.forEach(this::refused);
        assertThat(commons("link pay " + link + " 4 --from farm --as bob")).contains(": done");
        commons("claim pay carol Garage --month 2027-04 --as erin");
        assertThat(commons("claim list erin")).contains("\"Parts\": 23.00 EUR left", "for 2027-02: 7.00 EUR left");
    }

    /** Whether the ledger has done them or not, their commands have not heard of it. */
    @ParameterizedTest
    @EnumSource(names = {"UNSENT", "UNANSWERED"})
    void whatTheOutboxHeldIsDoneOnce(Moment moment) throws Exception {
        unpack(moment);
        resume();

        var terminal = new Terminal(folder);
        for (int repeat = 0; repeat < 2; repeat++) {
            expected("unsent").forEach(line -> terminal.run("net", line));
        }

        assertThat(commons("statement bob"))
                .containsOnlyOnce("Unsent")
                .containsOnlyOnce("Plain")
                .containsOnlyOnce("Jam");
        assertThat(commons("statement bob")).containsOnlyOnce("-9.00");
        assertThat(commons("statement farm")).containsOnlyOnce("-6.00").containsOnlyOnce("-2.00");
        assertThat(commons("statement alice")).containsOnlyOnce("-15.00");
        assertThat(commons("claim list erin"))
                .contains("\"Parts\": 24.00 EUR left", "the refund \"Parts\": 2.00 EUR left")
                .doesNotContain("Shed");
        assertThat(commons("claim list alice")).contains("the invoice \"Unsent\": 16.00 EUR left");
        assertThat(commons("space read 0 --count 20")).containsOnlyOnce("Unsent");
        assertThat(commons("space read 2 --as bob")).containsOnlyOnce("Unsent");
        assertThat(commons("space read 3")).contains("Unsent");
        refused("space read 4");
        assertThat(commons("record get 0 hall/19 --as alice")).contains("Unsent");
        commons("account unsent");
    }

    @Test
    void whatALateDiskHeldIsStillListed() throws IOException {
        unpack(Moment.LATE_DISK);

        assertThat(listGivenUp()).contains("77.00 EUR");
    }

    private String balanceOf(String member) {
        return commons("account " + member).replaceAll("(?s).* has (\\S+ EUR) \\(proved.*", "$1");
    }
}
