package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.NodeClient;
import coop.tidewater.node.runtime.HistoryKeeper;
import coop.tidewater.protocol.api.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HistoryKeeperTest {
    @Test
    void aRunningNodeIsNotReadyWhileItsShardsAreGone(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        try (var network = new TestNetwork(folder, 4)) {
            Path disk = Files.createDirectory(folder.resolve("disk"));
            Files.createSymbolicLink(network.node(3).data().resolve("shards"), disk);
            network.start(0, 1, 2, 3);
            await(network, NodeStatus::isBack);
            while (network.metricsOf(3).contains("commons_history_margin NaN")) {
                network.insist(0, node -> node.submit(network.nextPayment())).join();
            }
            await(network, NodeStatus::isBack);

            Files.move(disk, folder.resolve("old-disk"));
            await(network, status -> status.reason().contains("periods of history"));
            assertThatThrownBy(() -> network.pageOf(3, "/ready")).hasMessageContaining("503");

            Files.createDirectory(disk);
            await(network, NodeStatus::isBack);
            assertThat(disk.resolve("0")).isNotEmptyDirectory();
        }
    }

    private static void await(TestNetwork network, Predicate<NodeStatus> condition) throws InterruptedException {
        while (!condition.test(network.insist(3, NodeClient::status).join().node())) {
            Thread.sleep(50);
        }
    }

    @Test
    void aQuestionWhoseAnswerFailsIsAnsweredWithNoBytes() {
        var sent = new ArrayList<byte[]>();
        assertThatThrownBy(() -> HistoryKeeper.answerAlways(
                        () -> {
                            throw new IllegalStateException("a slip");
                        },
                        sent::add))
                .hasMessage("a slip");
        assertThat(sent).containsExactly(new byte[0]);
    }
}
