package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.RetiredKeys;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes whose new keys await the vote. Only three of the four run, so no round passes while one of those is away. */
@Tag("long")
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KeysBeforeTheVoteTest {
    private TestNetwork network;

    @BeforeEach
    void found(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
        network = new TestNetwork(folder, 4);
    }

    @AfterEach
    void stop() {
        network.close();
    }

    @Test
    void nodesThatRestartBeforeTheVoteOnTheirNewKeysGoOnWithTheOldIfThoseAreNamed() throws Exception {
        network.start(0, 1, 2);
        payThrough(1);
        for (int id : new int[] {1, 2}) {
            Path retired = makeNewKeysBeside(id);
            Path config = network.node(id).configFile();
            Files.writeString(
                    config, Files.readString(config).replaceAll("(?m)^keys *=.*", "keys = " + retired.getFileName()));
        }
        network.kill(1, 2);

        network.start(1, 2);

        payThrough(1);
    }

    /** Its data disk has died. Its own first run plays the spare machine that has signed since. */
    @Test
    void aNodeLeavesOldKeysThatHaveMovedOnAndWaitsWithTheNew() throws Exception {
        Path signed = network.node(1).lastSigned().file();
        byte[] beforeTheSpare = Files.readAllBytes(signed);
        network.start(0, 1, 2);
        payThrough(1);
        makeNewKeysBeside(1);
        network.kill(1);
        Files.move(network.node(1).data(), network.node(1).path().resolve("lost"));
        Files.write(signed, beforeTheSpare);

        network.start(1);
        await(() -> !Arrays.equals(Files.readAllBytes(signed), beforeTheSpare)
                || network.outputOf(1).matches("(?s).*node.key are not those of seat 1.*"));

        assertThat(signed).hasBinaryContent(beforeTheSpare);
    }

    private Path makeNewKeysBeside(int id) throws Exception {
        NodeFolder node = network.node(id);
        Path retired = new RetiredKeys(node.keyFile()).retire();
        NodeKeys.generate().write(node.keyFile());
        return retired;
    }

    private void payThrough(int id) {
        Action payment = network.nextPayment();
        assertThat(network.insist(id, node -> node.submit(payment))
                        .join()
                        .outcome()
                        .verdict())
                .isEqualTo(Verdict.DONE);
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(100);
        }
    }
}
