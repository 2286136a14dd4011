package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class FallenVotesTest {
    @Test
    void anApprovalWhoseKeyHasLeftIsNotListedAsOneThatCounts(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("access officers alice carol --quorum 2 --as bob");
            network.succeeds("pay steward 7 --reference Boiler --from bob --as carol");
            assertThat(network.succeeds("account bob")).contains("2-92 votes to pay 7");

            network.succeeds("key new phone");
            network.succeeds("access recover phone --as carol");

            assertThat(network.succeeds("account bob"))
                    .contains("must vote again, to pay 7")
                    .doesNotContain("votes to pay");
        }
    }
}
