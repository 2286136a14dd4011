package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Networks that version 4 left at any moment run on, and reach the newest version. migrate/fixtures/README.md says what each holds. */
@Tag("long")
class Version4NetworksTest extends StoredNetworks {
    private static final PackedFolders FIXTURES = new PackedFolders("version-4.tar.xz");

    enum Moment {
        STOPPED,
        UNANSWERED,
        KILLED,
        SHARDS_ONLY,
        RECODING,
        LATE_DISK
    }

    Version4NetworksTest() {
        super(FIXTURES, Instant.parse("2027-03-16T12:00:00Z"));
    }

    @ParameterizedTest
    @EnumSource(names = {"KILLED", "RECODING", "LATE_DISK"})
    void everyReceiptIsStillThereAndTheNetworkGoesOnInTheNewestVersion(Moment moment) throws Exception {
        unpack(moment);

        assertThatItGoesOnWithItsReceipts(80, false);
    }

    @Test
    void anAuditRunsAllOfVersion4sBlocksAgainToTheSameRoots() throws IOException {
        unpack(Moment.UNANSWERED);

        assertThat(commons("audit @net/node0/node.conf"))
                .contains("Nothing differs")
                .doesNotContain("Only");
    }

    @Test
    void membersFindAllThatTheyHadThoughOnlyShardsHoldIt() throws Exception {
        unpack(Moment.SHARDS_ONLY);
        resume();

        assertThatStatementsAndSpacesAreWhole();
        assertThat(commons("account ward"))
                .contains(wallet.key("found").secret().publicKey().toString());
        commons("mirror --coop 0 --once --as operator0");
    }

    @Test
    void rentsSchedulesAndHoldsGoOnWhereTheyWere() throws Exception {
        unpack(Moment.STOPPED);
        resume();

        assertThat(commons("claim list erin"))
                .contains(
                        "\"Rent\" for 2027-02: 12.00 EUR left of 20.00 EUR, 3.00 EUR forgiven",
                        "\"Rent\" for 2027-03: 20.00 EUR left",
                        "\"Parts\": 30.00 EUR left of 40.00 EUR")
                .doesNotContain("for 2027-01");
        refused("link pay " + expected("eggs").getFirst() + " 12 --beside-debts --as erin");
        commons("mandate collect erin --as carol");
        commons("schedule add @net/swap.csv --run Swap --by alice --beside-debts --as bob");
        commons("schedule send --for farm --as alice");
        commons("schedule return Deposit --payer bob --as carol");

        assertThat(commons("claim list erin")).doesNotContain("for 2027-02", "for 2027-03");
        assertThat(commons("statement farm")).containsOnlyOnce("-12.00").containsOnlyOnce("-13.00");
        assertThat(commons("statement bob")).containsOnlyOnce("Flour").containsOnlyOnce("Bread");
    }

    /** The ledger has done them, and their commands have not heard of it. */
    @Test
    void whatTheOutboxHeldIsDoneOnce() throws Exception {
        unpack(Moment.UNANSWERED);
        resume();

        var terminal = new Terminal(folder);
        for (int repeat = 0; repeat < 2; repeat++) {
            expected("unsent").forEach(line -> terminal.run("net", line));
        }

        assertThat(commons("statement bob")).containsOnlyOnce("Unsent");
        assertThat(commons("statement farm")).containsOnlyOnce("-6.00");
        assertThat(commons("claim list erin")).contains("\"Parts\": 24.00 EUR left", "for 2027-02: 8.00 EUR left");
        assertThat(commons("claim list alice")).contains("the invoice \"Unsent\": 16.00 EUR left");
        assertThat(commons("schedule list bob")).contains("4.00 EUR");
        assertThat(commons("space read 2 --as bob")).containsOnlyOnce("Unsent");
    }

    @Test
    void whatALateDiskHeldIsStillListed() throws IOException {
        unpack(Moment.LATE_DISK);

        assertThat(listGivenUp()).contains("77.00 EUR");
    }
}
