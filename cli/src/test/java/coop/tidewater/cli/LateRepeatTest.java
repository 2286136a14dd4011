package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A pay run is repeated when the nodes no longer find its rows' receipts by their ids. */
@Timeout(300)
class LateRepeatTest {
    @Test
    void itStillLearnsWhichRowsWereLeftOut(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder);
                var later = new FalseNode(asked -> {
                    if (!(asked.request() instanceof Request.ReceiptOfRow)) {
                        return network.ask(asked);
                    }
                    var refusal = new Encoder();
                    new Frame.Reply(asked.tag(), Problem.NO_RECEIPT).encode(refusal);
                    return refusal.toBytes();
                })) {
            network.succeeds("claim invoice alice No.7 40 --as bob");
            network.succeeds("pay bob 40 --reference No.7 --as alice");
            Files.writeString(
                    folder.resolve("bills.csv"),
                    "account,credits,reference\n" + "2-92,1,Eggs\n".repeat(300) + "1-95,40,No.7\n");
            assertThat(network.succeeds("pay @bills.csv --as alice")).contains("Line 302 was left out");
            network.succeeds("space post 0 since --as alice");

            assertThat(network.fails("pay @bills.csv --as alice --node " + later.listen()))
                    .contains("finished already, with 300 of 301 rows done");

            Files.move(network.wallet().path().resolve("runs"), folder.resolve("lost"));
            network.fails("pay @bills.csv --as alice --node " + later.listen());
            assertThat(network.succeeds("receipt bills.csv 5 @row.receipt --node " + later.listen()))
                    .contains("Eggs");
        }
    }
}
