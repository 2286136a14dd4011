package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Post;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A page of long posts takes some nine seconds on this link. */
@Tag("long")
@Timeout(120)
class ThinUplinkTest {
    private static final long BYTES_PER_SECOND = 5_000_000 / Byte.SIZE;

    @Test
    void aLongPageHoldsUpNoOtherReadOnItsConnection() throws Exception {
        var budget = new ApiBudget(256 << 20, 512, BYTES_PER_SECOND, () -> 0, () -> false);
        try (var node = new ScriptedNode(1, Optional.empty(), budget);
                var transport = new Transport(1)) {
            var post = Operation.Publish.unsalted(ScriptedNode.SQUARE, new byte[15_000]);
            node.order(Stream.generate(() -> node.sign(0, post))
                    .limit(Post.PER_PAGE)
                    .toList());
            NodeClient client = transport.connect(node.api.address(), new Verifier(node.network));
            client.read(new Query.OfAccount(0), 0).join();

            CompletableFuture<?> page = client.read(new Query.OfPage(0), 0);
            long longestNanos = 0;
            while (!page.isDone()) {
                long startNanos = System.nanoTime();
                client.read(new Query.OfAccount(0), 0).join();
                longestNanos = Math.max(longestNanos, System.nanoTime() - startNanos);
            }
            page.join();

            assertThat(Duration.ofNanos(longestNanos))
                    .as("the longest read of an account")
                    .isLessThan(Duration.ofSeconds(2));
        }
    }
}
