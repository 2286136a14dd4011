package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.SharedLink;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One member pays from two folders. */
@Timeout(300)
class SecondDeviceTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "Eggs"})
    void noRequestIsPaidAgainBeforeTheOtherDevicesPaymentIsShown(String reference, @TempDir Path folder)
            throws IOException, InterruptedException {
        try (var network = new SmallNetwork(folder, true)) {
            var phone = new Wallet(folder.resolve("phone"));
            phone.save(network.wallet().network());
            phone.link(network.wallet().key("alice"), 0);
            long made = Instant.now().getEpochSecond();
            network.succeeds(paying(network, reference, made));
            Thread.sleep(2_000); // The next link is made after that payment, and before its own.
            String thisWeek = paying(network, reference, Instant.now().getEpochSecond() - 1);
            new Terminal(folder).succeeds("phone", thisWeek);

            assertThat(network.fails(thisWeek)).contains("paid already");
            String refusal = network.fails(thisWeek + " --again 1");
            assertThat(refusal).contains("your statement shows");
            assertThat(network.succeeds("balance bob")).contains("1,030");

            network.succeeds(thisWeek + adviceIn(refusal));
            network.fails(thisWeek + adviceIn(refusal));
            assertThat(network.succeeds("balance bob")).contains("1,045");
        }
    }

    private static String adviceIn(String refusal) {
        return refusal.replaceFirst("(?s).*( --again \\d+).*", "$1");
    }

    private static String paying(SmallNetwork network, String reference, long madeSecond) {
        var request = new SharedLink.PaymentRequest(
                SharedLink.PaymentRequest.tagOf(network.wallet().network().id()),
                1,
                Optional.empty(),
                15,
                reference,
                madeSecond);
        return "link pay " + request.format("http://page.test/") + " 15 --as alice --node "
                + network.config().api();
    }
}
