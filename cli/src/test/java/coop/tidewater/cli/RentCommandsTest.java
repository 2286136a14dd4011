package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.RentWords;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.RentChange;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.YearMonth;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A landlord's rents by the command, at nodes that show each account only to its own. Bob is the landlord. */
@Timeout(300)
class RentCommandsTest {
    @Test
    void aRentRollIsStatedCollectedRaisedAndRefunded(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            YearMonth first = YearMonth.now(ZoneOffset.UTC).plusMonths(1);
            network.skipTo(first.atDay(10));
            statesThem(network, first);

            assertThat(network.succeeds("mandate cancel Rent --as alice")).contains("The rent goes on");
            network.succeeds("mandate monthly Rent bob 6 --as alice");
            assertThat(network.succeeds("mandate collect --as bob")).contains("1 that no mandate covers");
            assertThat(network.succeeds("claim arrears bob")).contains("In arrears: 1, with 60 credits left");
            assertThat(network.fails("pay bob 5 --reference Eggs --as alice")).contains("claim pay");
            network.succeeds("pay bob 5 --reference Eggs --beside-debts --as alice");
            network.succeeds("rent allow bob 70 --as alice");
            assertThat(network.succeeds("mandate collect --as bob")).contains("All that was due is paid");

            YearMonth third = first.plusMonths(2);
            Files.writeString(network.folder.resolve("raise.csv"), "account,rent\n0-98,70\n2-92,45\n");
            assertThat(network.fails("rent change alice 70 --as bob --from " + first.atDay(28)))
                    .contains("30 days' notice");
            assertThat(network.fails("rent change @raise.csv --as bob --from " + third.atDay(1)))
                    .contains("line 3, 2-92", "ceiling", "1 of 2 rows hold");
            network.succeeds("claim pay bob Rent --as carol --month " + first.plusMonths(1));
            network.succeeds("rent end carol " + first.plusMonths(1).atDay(15) + " --as bob");
            for (int repeat = 0; repeat < 2; repeat++) {
                network.succeeds("claim refund carol Rent 20 --as bob --month " + first.plusMonths(1));
            }
            assertThat(network.succeeds("claim list carol"))
                    .contains("Owed to it: 1, with 20", "Rent (" + first.plusMonths(1) + ")");

            network.skipTo(third.atDay(10));
            assertThat(network.succeeds("claim arrears bob")).contains("In arrears: 2, with 130 credits left");
            assertThat(network.succeeds("claim list alice")).contains("Owed by it: 2, with 130 credits left");
        }
    }

    @Test
    void aChangeSaysWhatItLeftAndARefusalGivesItsTrueReason(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            YearMonth first = YearMonth.now(ZoneOffset.UTC).plusMonths(1);
            String from = " --from " + first.atDay(1);
            network.succeeds("rent offer alice 60 --as bob" + from);
            network.succeeds("rent accept bob 60 --as alice");
            network.succeeds("rent offer alice 5 --as carol" + from);
            assertThat(network.fails("rent accept carol 5 --as alice")).contains("another --name");

            network.skipTo(first.plusMonths(1).atDay(10));
            network.succeeds("claim pay bob Rent --as alice --month " + first.plusMonths(1));
            assertThat(network.succeeds("rent change alice 50 --as bob --from "
                            + first.plusMonths(2).atDay(1)))
                    .doesNotContain("forgive");
            String left = "for " + first + ": 60 credits left";
            assertThat(network.succeeds("rent change alice 40 --as bob" + from)).contains(left, "claim forgive");
            network.succeeds("claim forgive alice Rent 20 --as bob --month " + first);
            assertThat(network.succeeds("rent change alice 40 --as bob" + from)).doesNotContain("claim forgive");
            assertThat(network.succeeds("rent end alice " + first.atDay(10) + " --as bob"))
                    .contains("for " + first + ": 40 credits left", "claim forgive");

            network.succeeds("member export alice @alice.zip");
            try (var zip = FileSystems.newFileSystem(network.folder.resolve("alice.zip"))) {
                assertThat(zip.getPath("claims.csv"))
                        .content()
                        .contains("consent,month", "accepted," + first, "accepted," + first.plusMonths(1));
            }
        }
    }

    @Test
    void aRentIsNotInArrearsBeforeItBegins(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            YearMonth first = YearMonth.now(ZoneOffset.UTC).plusMonths(1);
            network.succeeds("rent offer alice 60 --as bob --from " + first.atDay(20));
            network.succeeds("rent accept bob 60 --as alice");

            network.skipTo(first.atDay(10));
            assertThat(network.succeeds("claim list alice"))
                    .contains("Owed by it: 1", first.atDay(20).toString());
            assertThat(network.succeeds("claim arrears bob")).contains("In arrears: 0");
            network.skipTo(first.atDay(23));
            assertThat(network.succeeds("claim arrears bob")).contains("In arrears: 1");
        }
    }

    @Test
    void anOfficerIsToldOfTheLimitOnApprovals() {
        var lowering = new ChangeRent(7, RentChange.amend(1, "Rent", 5, 0));

        assertThat(RentWords.whyNot(lowering, 8, Verdict.UNFIT_CHANGE)).contains("only 4 approvals");
        assertThat(RentWords.whyNot(lowering, 7, Verdict.UNFIT_CHANGE)).doesNotContain("approvals");
    }

    private static void statesThem(SmallNetwork network, YearMonth first) throws IOException {
        String offer = "rent offer @roll.csv --as bob --from " + first.atDay(1);
        Path roll = network.folder.resolve("roll.csv");
        Files.writeString(roll, "account,Ledger account,rent\n1-95,0-98,60\n");
        assertThat(network.fails(offer)).contains("account");
        Files.writeString(roll, "Ledger account,rent\n0-98,60\n0-98,40\n");
        assertThat(network.fails(offer)).contains("line 3", "same account");
        assertThat(network.succeeds("rent list bob")).contains("Offered by it, and not accepted: 0");

        Files.writeString(roll, "name,balance,Rent,Ledger account\nAlice,5,60,0-98\nBob,5,,1-95\nCarol,5,40,2-92\n");
        String link = network.succeeds(offer)
                .lines()
                .filter(line -> line.contains("#go/"))
                .findAny()
                .orElseThrow();
        assertThat(network.succeeds("claim arrears bob")).contains("In arrears: 0");
        assertThat(network.fails("rent accept " + link + " 6 --as alice")).contains("the offer differs", "60 credits");
        for (int repeat = 0; repeat < 2; repeat++) {
            network.succeeds("rent accept " + link + " 60 --ceiling 65 --as alice");
        }
        network.succeeds("rent accept bob 40 --as carol");
        assertThat(network.succeeds(offer)).contains("2 of 2 rows hold");
        assertThat(network.succeeds("rent list bob")).contains("Rents to it: 2", "not accepted: 0", "ceiling 65");
    }
}
