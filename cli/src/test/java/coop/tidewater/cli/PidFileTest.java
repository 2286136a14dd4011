package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.demo.PidFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

    static final class StartedByHand {
        public static void main(String[] arguments) throws InterruptedException {
            new PidFile(Path.of(arguments[0])).takeOver();
            System.gc();
            System.out.println();
            Thread.sleep(60_000);
        }
    }

    @Test
    @Timeout(60)
    void aNodeThatIsKilledLeavesNoIdBehind() throws Exception {
        Files.writeString(pid, "");
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process node = new ProcessBuilder(
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        StartedByHand.class.getName(),
                        config.toString())
                .start();
        try {
            assertThat(node.inputReader().readLine()).isEmpty();
            assertThat(pid).hasContent(Long.toString(node.pid()));
        } finally {
            node.destroyForcibly().waitFor();
        }
        while (Files.size(pid) > 0) {
            Thread.sleep(10);
        }
    }

    @Test
    void anyOtherNodeWritesNothingBesideItsConfiguration() {
        new PidFile(config).takeOver();
        assertThat(pid).doesNotExist();
    }
}
