package coop.tidewater.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@Timeout(180)
class FoundingSweeperTest {
    /** On the page that is not full, so its erasure needs no proof. */
    private static final long POST = TestNetwork.OLD_POSTS - 2;

    private static final int POLLS_PER_START = 400;

    @Test
    void anErasedTextLeavesTheFoundingStateAndANodeStillStartsFromThat(@TempDir Path folder) throws Exception {
        try (var network = new TestNetwork(folder, 4)) {
            network.start(0, 1, 2);
            Action erasure = network.byPayer(new Operation.Erase(POST));
            long position =
                    network.insist(0, node -> node.submit(erasure)).join().position();

            // Each start sweeps, which spares the wait of some hours. One that has yet to catch up finds nothing.
            for (int polls = 0; foundingTexts(folder).contains(text(POST)); polls++) {
                if (polls % POLLS_PER_START == 0) {
                    network.kill(0);
                    network.start(0);
                }
                Thread.sleep(100);
            }
            assertThat(foundingTexts(folder)).contains(text(POST + 1));

            network.start(3);
            assertThat(network.insist(3, node -> node.read(new Query.OfPost(POST), position))
                            .join()
                            .value()
                            .orElseThrow()
                            .isErased())
                    .isTrue();
            assertThat(network.outputOf(3)).doesNotContain("not the one that the genesis names");
        }
    }

    private static String text(long post) {
        return new String(TestNetwork.oldBody(post), ISO_8859_1);
    }

    private static String foundingTexts(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(new NetworkFolder(folder).foundingState())) {
            Path texts = files.filter(file -> file.getFileName().toString().startsWith("post_bodies"))
                    .findAny()
                    .orElseThrow();
            return Files.readString(texts, ISO_8859_1);
        }
    }
}
