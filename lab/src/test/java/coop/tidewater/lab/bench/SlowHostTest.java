package coop.tidewater.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.disk.SlowDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class SlowHostTest {
    @Test
    void aThrottledProcessGetsItsShareAndThenGoesOn() throws IOException, InterruptedException {
        Process spinner = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
        try {
            long startNanos = System.nanoTime();
            try (var _ = new ProcessorQuota(spinner.toHandle(), 0.05)) {
                awaitUse(spinner, Duration.ofMillis(300));
            }
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(3));
            awaitUse(spinner, Duration.ofMillis(500));
        } finally {
            spinner.destroyForcibly();
        }
    }

    @Test
    void aSyncWaitsForTheSlowDisk(@TempDir Path folder) throws IOException, InterruptedException {
        var disk = new SlowDisk(SlowDisk.buildShim(folder), folder.resolve("setting"));
        String[] sync = Stream.concat(disk.commandPrefix().stream(), Stream.of("sync", folder.toString()))
                .toArray(String[]::new);
        assertThat(Shell.run(sync)).as("before any setting").isEmpty();

        disk.delaySyncs(1_500);
        long startNanos = System.nanoTime();
        Shell.run(sync);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(1_500));
    }

    private static void awaitUse(Process process, Duration use) throws InterruptedException {
        while (process.info().totalCpuDuration().orElseThrow().compareTo(use) < 0) {
            Thread.sleep(20);
        }
    }
}
