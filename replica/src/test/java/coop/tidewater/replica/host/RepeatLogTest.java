package coop.tidewater.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.event.Item;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepeatLogTest {
    private static final AdmissionPolicy QUEUE_OF_20_S =
            new AdmissionPolicy(Submission.TAKEN, 20_000, Map.of(), Map.of());
    private static final int ACTIONS = 10_000;

    private final RepeatLog log = new RepeatLog(1 << 20, 1);

    @Test
    void noRepeatIsOverdueWhileItsFirstCopyMayBeWaitingAndEachIsOnceSoonAfter() {
        assertThat(overdueBetween(0, 20)).isZero();
        assertThat(overdueBetween(22, 32)).isEqualTo(ACTIONS);
        assertThat(overdueBetween(34, 42)).isZero();
    }

    /** Whoever has seen an action can send other bytes with its signature, and so with its tag. */
    @Test
    void aForgeryDoesNotUseUpAnActionsTurn() {
        assertThat(log.isOverdue(item(1), 0, 0, QUEUE_OF_20_S)).isFalse();
        assertThat(item(2).tag()).isEqualTo(item(1).tag());

        assertThat(log.isOverdue(item(2), 0, 40_000, QUEUE_OF_20_S)).isFalse();
        assertThat(log.isOverdue(item(1), 0, 40_000, QUEUE_OF_20_S)).isTrue();
    }

    @Test
    void norDoesAnotherSendersCopy() {
        assertThat(log.isOverdue(item(1), 1, 0, QUEUE_OF_20_S)).isFalse();
        assertThat(log.isOverdue(item(1), 2, 0, QUEUE_OF_20_S)).isFalse();

        assertThat(log.isOverdue(item(1), 2, 40_000, QUEUE_OF_20_S)).isTrue();
        assertThat(log.isOverdue(item(1), 1, 40_000, QUEUE_OF_20_S)).isTrue();
    }

    private long overdueBetween(int firstSecond, int lastSecond) {
        return IntStream.iterate(firstSecond, second -> second <= lastSecond, second -> second + 2)
                .mapToLong(second -> IntStream.range(0, ACTIONS)
                        .filter(number -> log.isOverdue(item(number), 0, second * 1_000L, QUEUE_OF_20_S))
                        .count())
                .sum();
    }

    private static Item item(int number) {
        return new Item(ByteBuffer.allocate(110).putInt(number).array());
    }
}
