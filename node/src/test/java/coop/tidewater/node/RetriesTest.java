package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.startup.RepairLimit;
import coop.tidewater.node.startup.Retries;
import org.junit.jupiter.api.Test;

class RetriesTest {
    private final Retries retries = new Retries();
    private long nowMillis;

    @Test
    void thePausesGrowWhileAnErrorStaysAndAreShortAgainOnceItHasPassed() {
        long first = failAndWait();
        assertThat(failAndWait()).isEqualTo(2 * first);
        for (int tries = 0; tries < 100; tries++) {
            failAndWait();
        }
        assertThat(failAndWait()).isEqualTo(Retries.LONGEST_PAUSE.toMillis());

        nowMillis += RepairLimit.RECOVERED_AFTER.toMillis() + 1;
        assertThat(failAndWait()).isEqualTo(first);
    }

    private long failAndWait() {
        long failedMillis = nowMillis;
        retries.failed(nowMillis);
        while (!retries.isDue(nowMillis)) {
            nowMillis += 100;
        }
        return nowMillis - failedMillis;
    }
}
