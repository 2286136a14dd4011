package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.user.Wallet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DaysAheadTest {
    /** A client reckons an expiry from the newest block that it has seen, and at first that is the genesis. */
    @Test
    void aNetworkWhoseClocksAreAheadIsFoundedByThoseClocks(@TempDir Path folder) throws IOException {
        Duration ahead = Duration.ofDays(31);
        long earliestMillis = Instant.now().plus(ahead).toEpochMilli();
        var demo = new DemoNetwork(new Wallet(folder), ahead);

        demo.found(Terminal.freePorts(4));

        assertThat(demo.genesis().orElseThrow().timeMillis()).isGreaterThanOrEqualTo(earliestMillis);
    }
}
