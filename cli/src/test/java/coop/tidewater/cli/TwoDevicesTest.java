package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.SharedLink;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One device pays a link, and another pays the same by hand. That lands before each of the command's requests in turn. */
@Timeout(300)
class TwoDevicesTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyOneIsPaidWheneverTheOtherLands(boolean commandPaysTheLink, @TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder);
                var phone = LedgerClient.of(
                        network.wallet().network().id(),
                        List.of(Endpoint.parse(network.config().api().toString())),
                        Patience.STANDARD)) {
            SigningKey key = network.wallet().key("alice").secret();
            var wasSigned = new AtomicBoolean();
            for (int turn = 1; !wasSigned.get(); turn++) {
                var link = new Debt.Request(1, "No." + turn, 1, Instant.now().getEpochSecond());
                Operation other = commandPaysTheLink ? link.transfer() : Operation.PayDebt.of(0, link);
                var left = new AtomicInteger(turn);
                try (var node = new FalseNode(asked -> {
                    if (left.decrementAndGet() == 0) {
                        wasSigned.set(asked.request() instanceof Request.Submit);
                        phone.submit(phone.member(0, key).join().sign(other)).join();
                    }
                    return network.ask(asked);
                })) {
                    String line = commandPaysTheLink
                            ? "link pay " + format(network, link) + " 1"
                            : "pay bob 1 --public --reference " + link.name();
                    new Terminal(folder).run("net", line + " --as alice --node " + node.listen());
                }

                assertThat(phone.read(new Query.OfAccount(1))
                                .join()
                                .value()
                                .orElseThrow()
                                .balance())
                        .as("before request %d", turn)
                        .isEqualTo(1_000 + turn);
            }
        }
    }

    private static String format(SmallNetwork network, Debt.Request link) {
        return new SharedLink.PaymentRequest(
                        SharedLink.PaymentRequest.tagOf(
                                network.wallet().network().id()),
                        link.creditor(),
                        Optional.empty(),
                        link.amount(),
                        link.name(),
                        link.madeSecond())
                .format("http://page.test/");
    }
}
