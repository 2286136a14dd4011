package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import coop.tidewater.protocol.action.Operation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongJsonTest {
    private static final int PAYMENTS = 4_000;
    private static final String REFERENCE = "x".repeat(60);

    @Test
    void theThreadOfAllClientsDoesNotBuildALongBlocksJson() throws IOException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (var node = new ScriptedNode(100)) {
            var payments = IntStream.range(0, PAYMENTS)
                    .mapToObj(each -> node.sign(each % 100, new Operation.Transfer(1, 1, REFERENCE)))
                    .toList();
            assertThat(node.order(payments).size()).isEqualTo(PAYMENTS);
            try (RawClient client = RawClient.from(0, 0, node.api.address())) {
                assertThat(client.get("/v1/blocks?from=1").status()).isEqualTo(200);
                long before = threads.getThreadAllocatedBytes(node.ioThreadId);

                assertThat(client.get("/v1/blocks?from=1").status()).isEqualTo(200);

                assertThat(threads.getThreadAllocatedBytes(node.ioThreadId) - before)
                        .isLessThan(2L * PAYMENTS * REFERENCE.length());
            }
        }
    }
}
