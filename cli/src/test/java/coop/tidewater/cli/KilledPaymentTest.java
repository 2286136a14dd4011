package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class KilledPaymentTest {
    private static final int KILLED = 137;

    @Test
    void aJobThatRetriesPaysOnceThoughTheCommandIsKilledAtItsVeryEnd(@TempDir Path folder)
            throws IOException, InterruptedException {
        try (var network = new SmallNetwork(folder)) {
            String payment = "pay bob 100 --as alice --timeout 120";
            ProcessBuilder first = network.process(payment);
            Collections.replaceAll(first.command(), Commons.class.getName(), KilledAtItsEnd.class.getName());
            if (first.start().waitFor() != KILLED) {
                throw new IllegalStateException("the first payment did not reach its end");
            }

            new Terminal(folder).run("net", payment);

            assertThat(network.succeeds("balance alice")).contains("has 900 credits");
        }
    }

    /** Ends as a kill does, between the command's last step and its exit. */
    static final class KilledAtItsEnd {
        private KilledAtItsEnd() {}

        public static void main(String[] arguments) {
            Runtime.getRuntime().halt(Commons.commandLine().execute(arguments) == 0 ? KILLED : 1);
        }
    }
}
