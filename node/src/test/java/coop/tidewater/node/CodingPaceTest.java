package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.runtime.CodingPace;
import coop.tidewater.node.runtime.SystemPlatform;
import coop.tidewater.protocol.history.Sealing;
import coop.tidewater.replica.host.Clock;
import org.junit.jupiter.api.Test;

class CodingPaceTest implements Clock {
    private final CodingPace pace = new CodingPace(new SystemPlatform(this));
    private long millis;
    private long position = 1L << 40;

    @Test
    void codingWaitsThroughThePeakAndAStallInIt() {
        assertThat(waitsAfter(10, 8_000)).isFalse();
        assertThat(waitsAfter(10, 40_000)).isTrue();
        assertThat(waitsAfter(10, 0)).isTrue();
        assertThat(waitsAfter(30, 8_000)).isFalse();
    }

    @Test
    void butNotOnceTooMuchIsWaiting() {
        waitsAfter(10, 40_000);

        assertThat(pace.mayWait(position, Sealing.MAX_OPEN)).isFalse();
    }

    private boolean waitsAfter(int seconds, int actionsPerSecond) {
        for (int second = 0; second < seconds; second++) {
            millis += 1_000;
            position += actionsPerSecond;
            pace.mayWait(position, 1);
        }
        return pace.mayWait(position, 1);
    }

    @Override
    public long nowMillis() {
        return millis;
    }

    @Override
    public long wallMillis() {
        return millis;
    }
}
