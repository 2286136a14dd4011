package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TurnstileTest {
    private final Turnstile turnstile = new Turnstile(new SplittableRandom(1));

    @Test
    void itThinsOutOnlyWhileTheHostRefuses() {
        assertThat(admittedOfTenThousand(0)).isEqualTo(10_000);
        for (int millis = 0; millis < 2_000; millis += 50) {
            turnstile.hostRefused(Duration.ofMillis(millis).toNanos());
        }
        assertThat(admittedOfTenThousand(2_000)).isBetween(1_000L, 1_600L);
        assertThat(admittedOfTenThousand(6_000)).isEqualTo(10_000);
    }

    private long admittedOfTenThousand(int millis) {
        return IntStream.range(0, 10_000)
                .filter(_ -> turnstile.admits(Duration.ofMillis(millis).toNanos()))
                .count();
    }
}
