package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.Version1Folder.Moment;
import coop.tidewater.client.Verifier;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class Version1FormsTest {
    @Test
    void paymentsHaveTheOldFormsUntilTheMoveAndNoLonger(@TempDir Path folder) throws IOException {
        Version1Folder old = Version1Folder.unpack(Moment.VOTED, folder);
        var verifier = new Verifier(old.genesis().hash());
        verifier.learn(old.genesis());
        var request = new Operation.PayRequest(1, 40, "bill", 1_000);
        var rent = new Operation.Collect(2, "Rent", 1, 500, 684);
        var run = new PaymentRun("wages", List.of(new Operation.Transfer(1, 7, "May")));

        assertThat(Version1Forms.ifNeeded(request, verifier)).isEqualTo(new Operation.Transfer(1, 40, "bill"));
        assertThat(Version1Forms.ifNeeded(rent, verifier)).isEqualTo(new Operation.Collect(2, "Rent", 1, 500));
        assertThat(Version1Forms.ifNeeded(run, verifier).rows()).containsExactly(new Operation.Transfer(1, 7));

        try (DataFolder data = old.data(0);
                V1Ledger ledger = V1Ledger.open(old.genesis(), data.ledger())) {
            ledger.epochChanges(0, Integer.MAX_VALUE).forEach(verifier::learn);
        }

        assertThat(Version1Forms.ifNeeded(request, verifier)).isSameAs(request);
        assertThat(Version1Forms.ifNeeded(rent, verifier)).isSameAs(rent);
        assertThat(Version1Forms.ifNeeded(run, verifier)).isSameAs(run);
    }
}
