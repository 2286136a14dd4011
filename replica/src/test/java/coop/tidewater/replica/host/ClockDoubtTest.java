package coop.tidewater.replica.host;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClockDoubtTest implements Clock {
    private long nowMillis;
    private long leapMillis;

    @Test
    void aNodeThatHasBegunToSignStopsWhenItHearsOfMoreLeaps() {
        var doubt = new ClockDoubt(this);
        leapMillis = Duration.ofDays(400).toMillis();
        doubt.review(0);
        nowMillis = STALL_MILLIS + 1;

        assertThat(doubt.allowsAnEvent(true, nowMillis)).isTrue();
        assertThat(doubt.allowsAnEvent(true, 0)).isTrue();
        assertThat(doubt.allowsAnEvent(false, nowMillis)).isFalse();
    }

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public long wallMillis() {
        return nowMillis + leapMillis;
    }
}
