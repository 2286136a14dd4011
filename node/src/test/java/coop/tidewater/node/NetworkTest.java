package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.NodeClient;
import coop.tidewater.protocol.api.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Four processes, with real sockets and disks, under a steady stream of payments. A failure leaves their folders. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NetworkTest {
    private static final int[] ALL = {0, 1, 2, 3};

    private TestNetwork network;
    private Payer payer;

    @BeforeEach
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        network = new TestNetwork(folder, ALL.length);
        network.start(ALL);
        payer = new Payer(network);
        payer.awaitReceiptsFrom(ALL);
    }

    @AfterEach
    void stop() {
        network.close();
    }

    @Test
    void killingOneNodeAndThenAllLosesNothingAndLogsNoWarning() throws Exception {
        network.kill(1);
        Files.write(newestSegmentOf(1), new byte[] {0, 0, 9, 9, 42, 42, 42}, StandardOpenOption.APPEND);
        payer.awaitReceiptsFrom(0, 2, 3);
        network.start(1);
        payer.awaitReceiptsFrom(ALL);
        assertThat(network.outputOf(1)).contains("a write that a crash cut short");

        network.kill(ALL);
        network.start(ALL);
        payer.awaitReceiptsFrom(ALL);

        payer.stopAndCheck();
        assertNoWarnings();
        assertThat(network.metricsOf(0))
                .containsPattern("commons_span_seconds_count\\{span=\"certified\"} [1-9]")
                .containsPattern("commons_wait_stage_seconds_count\\{stage=\"ordering\"} [1-9]");
    }

    @Test
    void aCorruptLogIsSetAsideAndTheNodeCatchesUpAsIfRestored() throws Exception {
        network.kill(2);
        Path segment = newestSegmentOf(2);
        byte[] bytes = Files.readAllBytes(segment);
        bytes[40] ^= 1;
        Files.write(segment, bytes);

        network.start(2);
        payer.awaitReceiptsFrom(ALL);
        assertThat(network.outputOf(2))
                .contains("the event log is corrupt", segment.getFileName() + "", "events-damaged-");
        awaitSigning(2);
        network.kill(0);
        payer.awaitReceiptsFrom(1, 2, 3);
        network.start(0);
        payer.stopAndCheck();
        assertThat(network.metricsOf(2)).contains("{what=\"starts_ahead\"} 1", "{what=\"starts_from_disk\"} 0");
    }

    /** The folder is put back while the network stands still, which is when a current one would go on signing. */
    @Test
    @Tag("long")
    void aNodeKnowsARestoredFolderWithoutBeingTold() throws Exception {
        Path data = network.node(3).data();
        Path backup = data.resolveSibling("backup");
        network.kill(3);
        assertThat(new ProcessBuilder("cp", "-R", data.toString(), backup.toString())
                        .start()
                        .waitFor())
                .isZero();
        network.start(3);
        network.kill(0);
        payer.awaitReceiptsFrom(1, 2, 3);

        network.kill(1, 2, 3);
        Files.move(data, data.resolveSibling("lost"));
        Files.move(backup, data);
        network.start(3);
        while (!network.outputOf(3).contains("its data folder is older than")) {
            Thread.sleep(100);
        }
        network.start(0, 1, 2);
        awaitSigning(3);
        payer.stopAndCheck();
        assertThat(network.metricsOf(3)).contains("{what=\"starts_ahead\"} 1", "{what=\"starts_from_disk\"} 0");
    }

    @Test
    @Tag("long")
    void aNodeWithAnEmptyDiskCatchesUpAndCountsAgain() throws Exception {
        network.kill(3);
        Path data = network.node(3).data();
        Files.move(data, data.resolveSibling("lost"));
        for (int i = 0; i < 10; i++) {
            payer.awaitReceiptsFrom(0, 1, 2);
        }
        network.start(3);
        awaitSigning(3);
        network.kill(0);
        payer.awaitReceiptsFrom(1, 2, 3);
        network.start(0);

        payer.stopAndCheck();
        assertNoWarnings();
    }

    @Test
    @Tag("long")
    void nodesKilledAtRandomMomentsNeverForkThemselves() throws Exception {
        var random = new Random(1);
        for (int i = 0; i < 12; i++) {
            int[] victims =
                    random.ints(1 + random.nextInt(4), 0, ALL.length).distinct().toArray();
            network.kill(victims);
            network.start(victims);
            Thread.sleep(random.nextInt(4_000));
        }
        payer.awaitReceiptsFrom(ALL);

        payer.stopAndCheck();
        assertNoWarnings();
        for (int id : ALL) {
            assertThat(network.metricsOf(id)).contains("{what=\"forkers_found\"} 0", "commons_epoch 0");
        }
    }

    @Test
    @Tag("long")
    void aNodeWhoseDiskFailsHaltsAndSaysWhyWhileTheRestGoOn() throws Exception {
        network.kill(3);
        // The node cannot delete this marker, as it must before anyone sees its next event.
        Files.createDirectories(network.node(3).data().resolve("restored/in-the-way"));
        network.start(3);
        while (!network.outputOf(3).contains("HALTED: cannot write")) {
            Thread.sleep(100);
        }

        NodeStatus status = network.insist(3, NodeClient::status).join().node();
        assertThat(status.phase()).isEqualTo(NodeStatus.Phase.HALTED);
        assertThat(status.reason()).contains("cannot write", "restored");
        payer.awaitReceiptsFrom(0, 1, 2);
    }

    private void awaitSigning(int id) throws InterruptedException {
        while (!network.insist(id, NodeClient::status).join().node().reason().isEmpty()) {
            Thread.sleep(100);
        }
    }

    private void assertNoWarnings() throws IOException {
        for (int id : ALL) {
            assertThat(network.outputOf(id)).doesNotContain("WARNING", "SEVERE", "Exception");
        }
    }

    private Path newestSegmentOf(int id) throws IOException {
        try (var segments = Files.list(network.node(id).data().resolve("events"))) {
            return segments.max(Comparator.naturalOrder()).orElseThrow();
        }
    }
}
