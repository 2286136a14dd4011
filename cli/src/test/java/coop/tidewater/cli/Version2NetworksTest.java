package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Networks that version 2 left at any moment run on, and reach the newest version. migrate/fixtures/README.md says what each holds. */
@Tag("long")
class Version2NetworksTest extends StoredNetworks {
    private static final PackedFolders FIXTURES = new PackedFolders("version-2.tar.xz");

    enum Moment {
        STOPPED,
        UNSENT,
        KILLED,
        SHARDS_ONLY,
        RECODING,
        LATE_DISK,
        HALTED,
        MOVED
    }

    Version2NetworksTest() {
        super(FIXTURES, Instant.parse("2027-01-20T12:00:00Z"));
    }

    @ParameterizedTest
    @EnumSource
    void everyReceiptIsStillThereAndTheNetworkGoesOnInTheNewestVersion(Moment moment) throws Exception {
        unpack(moment);

        // From SHARDS_ONLY on, the first actions are older than a node finds by their ids.
        assertThatItGoesOnWithItsReceipts(38, moment.compareTo(Moment.SHARDS_ONLY) < 0 || moment == Moment.MOVED);
    }

    @ParameterizedTest
    @EnumSource(names = {"STOPPED", "KILLED", "MOVED"})
    void anAuditRunsAllOfVersion2sBlocksAgainToTheSameRoots(Moment moment) throws IOException {
        unpack(moment);

        assertThat(commons("audit @net/node0/node.conf"))
                .contains("Nothing differs")
                .doesNotContain("Only");
    }

    @ParameterizedTest
    @EnumSource(names = {"STOPPED", "SHARDS_ONLY"})
    void membersFindAllThatTheyHadAndRepeatNothing(Moment moment) throws Exception {
        unpack(moment);
        resume();

        assertThat(commons("statement dana"))
                .contains("200.50", "Sealed and kept", "(sealed)")
                .doesNotContain("Regretted");
        assertThat(commons("account dana")).contains("-8.50 EUR", "100.00 EUR", "Rent");
        assertThat(commons("claim list alice")).contains("No. 7", "15.00 EUR", "5.00 EUR");
        assertThat(commons("space read 0 --count 20")).contains("The beans are up");
        assertThat(commons("space read 2 --as bob")).contains("For the board alone");
        assertThat(commons("record get 2 safe --as bob")).contains("Left, then right");
        assertThat(commons("record list 0 hall/ --as alice")).contains("Choir");
        assertThat(commons("poll show 1 1")).contains("A new roof?");
        assertThat(commons("verify @net/roof.tally")).contains("A new roof?");
        commons("verify @net/alice.csv");
        commons("mirror --coop 0 --once --as operator0");
        assertThat(refused("pay @net/may.csv --run wages --as alice")).containsIgnoringCase("already");
    }

    /** It has expired, which a private node proves only for a pass, and the device's clock is days behind the ledger's. */
    @Test
    void whatTheOutboxHeldIsPaidOnce() throws Exception {
        unpack(Moment.UNSENT);
        resume();

        commons("pay carol 7 --reference Unsent --as bob");
        assertThat(refused("pay carol 7 --reference Unsent --as bob")).contains("--again");
        assertThat(commons("statement bob")).containsOnlyOnce("Unsent");
    }

    /** Every node had halted on the record of a co-op whose last account had left, and did so again at each start. */
    @Test
    void upTakesAHaltedNetworkOnAndToTheNewestVersionByItself() throws Exception {
        unpack(Moment.HALTED);
        int port = Terminal.freePorts(SEATED + 1).api().getFirst().port();
        Process up = UpProcess.start(wallet.path(), port, "--private", "--days-ahead=" + daysAhead());
        try {
            assertThat(commons("roster show")).contains("under version " + Version.newest(), "to issue");
            commons("status --coop 4");
        } finally {
            UpProcess.stop(up);
        }
    }

    @Test
    void whatALateDiskHeldIsStillListed() throws IOException {
        unpack(Moment.LATE_DISK);

        assertThat(listGivenUp()).contains("77.00 EUR");
    }
}
