package coop.tidewater.client.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FirstCopyTest {
    @Test
    void anActionWhoseNodeIsStuckGetsAnotherFirstCopyEverMoreSeldom() {
        var copies = new FirstCopy();

        assertThat(IntStream.range(0, 110).filter(second -> !copies.sendsRepeat(second, 1_000L * second)))
                .containsExactly(0, 6, 18, 42, 72, 102);
    }
}
