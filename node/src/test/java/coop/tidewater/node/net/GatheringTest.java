package coop.tidewater.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GatheringTest {
    @Test
    void aLoopThatIsHurriedStopsWaiting() throws Exception {
        var gathering = new Gathering(Duration.ofDays(1));
        var turn = new FutureTask<>(() -> gathering.calculateStrategy(() -> 3, false));
        Thread loop = Thread.ofPlatform().daemon().start(turn);
        while (loop.isAlive() && loop.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }

        gathering.hurry();

        assertThat(turn.get(1, TimeUnit.MINUTES)).isEqualTo(3);
    }
}
