package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.runtime.Chore;
import coop.tidewater.node.runtime.Watchdog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WatchdogTest {
    @Test
    void aThreadIsStuckOnlyWhileItsAnswerIsOverdue() {
        Queue<Runnable> tasks = new ArrayDeque<>();
        var watchdog = new Watchdog();
        watchdog.watch("sound", Runnable::run, Duration.ofSeconds(1));
        watchdog.watch("slow", tasks::add, Duration.ofSeconds(3));
        for (int tick = 0; tick < 3; tick++) {
            watchdog.tick();
            assertThat(watchdog.stuck()).isEmpty();
        }

        watchdog.tick();
        assertThat(watchdog.stuck()).containsExactly("slow");
        assertThat(tasks).hasSize(1);

        tasks.remove().run();
        watchdog.tick();
        assertThat(watchdog.stuck()).isEmpty();
    }

    @Test
    @Tag("long")
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void healthFailsWhileTheReplicasThreadIsStuck(@TempDir Path folder) throws Exception {
        var release = new CompletableFuture<Void>();
        try (var network = new TestNetwork(folder, 4);
                Node node = Node.start(NodeConfig.read(network.node(0).configFile()), false)) {
            try {
                assertThat(network.pageOf(0, "/health?threads=1")).contains("phase");
                node.loop().post(_ -> release.join());
                while (node.host().stuckThreads().isEmpty()) {
                    Thread.sleep(100);
                }

                for (String path : List.of("/health?threads=1", "/ready")) {
                    assertThatIOException()
                            .isThrownBy(() -> network.pageOf(0, path))
                            .withMessageContaining("503");
                }
                assertThat(network.pageOf(0, "/health")).contains("phase");
                assertThat(network.metricsOf(0)).contains("commons_threads_stuck 1");
                assertThat(node.host().stuckThreads()).containsExactly("replica");
            } finally {
                release.complete(null);
            }
            while (!node.host().stuckThreads().isEmpty()) {
                Thread.sleep(100);
            }
            assertThat(network.pageOf(0, "/health?threads=1")).contains("phase");
        }
    }

    @Test
    void aChoreLetsNoFailureReachItsTimer() {
        var runs = new AtomicInteger();
        Runnable chore = Chore.of(() -> {
            if (runs.incrementAndGet() == 1) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            throw new IllegalStateException();
        });

        chore.run();
        chore.run();

        assertThat(runs).hasValue(2);
    }
}
