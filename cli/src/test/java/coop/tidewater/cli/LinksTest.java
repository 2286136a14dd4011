package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a link proves, and what it does not. */
@Timeout(300)
class LinksTest {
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
    void aKeyThatIsStoppedVouchesForNoName() throws IOException {
            network.succeeds("key new laptop");
            network.succeeds("key add laptop --as steward");
            // The thief has the key called steward, and names an accomplice.
            String link =
                    network.succeeds("link name carol Landlord --as steward").strip();
            assertThat(network.succeeds("access recover laptop --as laptop")).contains("it will keep only the key");

            assertThat(new Terminal(network.folder)
                            .run("net", "link pay " + link + " 300 --as alice")
                            .output())
                    .doesNotContain("vouches for as \"Landlord\"");
    }
}
