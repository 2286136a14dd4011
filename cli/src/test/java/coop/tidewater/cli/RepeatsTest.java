package coop.tidewater.cli;

import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A command that is repeated does nothing twice, and an old action does not pass for a new one. */
@Timeout(300)
class RepeatsTest {
    private SmallNetwork network;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
    }

    @AfterEach
    void stop() {
        network.close();
    }

    @Test
    void aPaymentIsMadeOnceThoughTwoRepeatsOverlap() throws InterruptedException {
        losingItsAnswer("pay bob 100 --as alice");
        var isWaiting = new CountDownLatch(1);
        var mayAnswer = new CountDownLatch(1);
        try (var slow = new FalseNode(asked -> {
            if (asked.request() instanceof Request.Submit) {
                isWaiting.countDown();
                mayAnswer.await();
            }
            return network.ask(asked);
        })) {
            var firstRepeat = CompletableFuture.runAsync(() -> new Terminal(network.folder)
                    .run("net", "pay bob 100 --as alice --timeout 120 --node " + slow.listen()));
            isWaiting.await();
            // It hangs, so the member tries the other nodes, in another terminal.
            new Terminal(network.folder).run("net", "pay bob 100 --as alice");
            mayAnswer.countDown();
            firstRepeat.join();
        }
        assertThat(network.succeeds("balance alice")).contains("has 900 credits");
    }

    /** The action is ordered, and the command gets no proof of that: as when it is killed, or the link breaks. */
    private void losingItsAnswer(String command) {
        try (var lossy = new FalseNode(asked -> {
            byte[] truth = network.ask(asked);
            var lie = new Encoder();
            new Frame.Reply(asked.tag(), new Problem(Problem.Code.WRONG_KEY, "no")).encode(lie);
            return asked.request() instanceof Request.Submit ? lie.toBytes() : truth;
        })) {
            assertThat(network.fails(command + " --node " + lossy.listen())).contains("It may still be done");
        }
    }
}
