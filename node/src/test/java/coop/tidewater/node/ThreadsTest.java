package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.runtime.SystemClock;
import coop.tidewater.node.runtime.SystemPlatform;
import coop.tidewater.node.runtime.Threads;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ThreadsTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aNodeStopsWhileAThreadWaitsForPeers() {
        var neverAnswered = new CompletableFuture<byte[]>();
        var began = new CompletableFuture<Boolean>();
        var ended = new CompletableFuture<Boolean>();
        try (var threads = new Threads(new SystemPlatform(new SystemClock(0)))) {
            threads.humblePool("reader", 1).execute(() -> {
                began.complete(true);
                threads.await(neverAnswered, Duration.ofDays(1));
                ended.complete(true);
            });
            began.join();
        }

        assertThat(ended).isDone();
        assertThat(neverAnswered).as("other readers may share it").isNotDone();
    }
}
