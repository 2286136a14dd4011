package coop.tidewater.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ThreadWatchTest {
    @Test
    void aThreadThatVerifiesWithoutRestIsCounted() throws InterruptedException {
        Thread spinner = Thread.ofPlatform().name("client-spinner").daemon().start(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                Thread.onSpinWait();
            }
        });
        try (var watch = new ThreadWatch(RunClock.startingAt(Instant.now()))) {
            while (watch.busySeconds() == 0) {
                Thread.sleep(100);
            }
            assertThat(watch.describe()).contains("client-spinner");
        } finally {
            spinner.interrupt();
        }
    }
}
