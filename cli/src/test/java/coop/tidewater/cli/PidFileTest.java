package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.demo.PidFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
    private final Path pid;
    private final Path config;

    PidFileTest(@TempDir Path folder) {
        this.pid = folder.resolve("pid");
        this.config = folder.resolve("node.conf");
    }

    @Test
    void aNodeThatIsStartedByHandTakesTheFileOverOnlyFromOneThatHasEnded() throws Exception {
        Process earlier = new ProcessBuilder("sleep", "60").start();
        try {
            Files.writeString(pid, earlier.pid() + "\n");
            new PidFile(config).takeOver();
            assertThat(pid).hasContent(Long.toString(earlier.pid()));
        } finally {
            earlier.destroyForcibly().waitFor();
        }
        new PidFile(config).takeOver();
        assertThat(pid).hasContent(Long.toString(ProcessHandle.current().pid()));
    }

    @Test
    void anyOtherNodeWritesNothingBesideItsConfiguration() {
        new PidFile(config).takeOver();
        assertThat(pid).doesNotExist();
    }
}
