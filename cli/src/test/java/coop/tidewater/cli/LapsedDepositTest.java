package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bob is Alice's landlord, and holds her deposit. Once it has lapsed, a mirror of his account sends what is due, and then one of hers. */
class LapsedDepositTest {
    private static final String HELD = "select name, amount from escrows";

    private static List<String> heldAfterTheLandlords = List.of();
    private static List<String> heldAfterTheTenants = List.of();

    @BeforeAll
    @Timeout(400)
    static void play(@TempDir Path folder) throws IOException {
        var landlords = new MirroredTables(folder.resolve("landlord.db").toString());
        String mirror = "mirror --account bob --as bob --to @landlord.db --once";
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        try (var network = new SmallNetwork(folder)) {
            network.succeeds("rent offer alice 20 --from " + today.plusMonths(2).withDayOfMonth(1) + " --as bob");
            network.succeeds("rent accept bob 20 --as alice");
            network.succeeds("schedule add bob 60 --run Deposit --hold-through " + today.plusDays(2) + " --as alice");
            network.succeeds(mirror);
            assertThat(landlords.rows(HELD)).containsExactly("Deposit 60");
            network.skipTo(today.plusDays(4));

            network.succeeds(mirror + " --send-as bob");
            heldAfterTheLandlords = landlords.rows(HELD);

            network.succeeds("mirror --account alice --as alice --to @tenant.db --once --send-as alice");
            network.succeeds(mirror);
            heldAfterTheTenants = landlords.rows(HELD);
        }
    }

    @Test
    void theTenantsMirrorReturnsIt() {
        assertThat(heldAfterTheTenants).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "v5-user-5: a mirror returns only what a mirrored account has paid in",
            withExceptions = AssertionError.class)
    void andSoDoesTheLandlords() {
        assertThat(heldAfterTheLandlords).isEmpty();
    }
}
