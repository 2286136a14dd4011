package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The ledger refuses a batch for a reason that the payer's own record does not show. */
@Timeout(200)
class RefusedRunTest {
    @Test
    void itEndsAndGoesOnOnceTheCoopMayLend(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            voteCeiling(network, 0, 1_000);
            network.succeeds("credit limit alice 500 --as steward");
            voteCeiling(network, 1, 100);
            Files.writeString(folder.resolve("wages.csv"), "account,credits\n1-95,700\n2-92,600\n");
            assertThat(network.fails("pay @wages.csv --as alice")).contains("0 of 2 rows", "run out");
            voteCeiling(network, 2, 500);
            network.succeeds("pay @wages.csv --as alice");
            assertThat(network.succeeds("balance alice")).contains("-300");
        }
    }

    private static void voteCeiling(SmallNetwork network, int proposal, long ceiling) {
        network.succeeds("roster ceiling " + ceiling + " --coop 0 --as operator0");
        network.succeeds("roster approve " + proposal + " --as operator1");
        network.succeeds("roster approve " + proposal + " --as operator2");
    }
}
