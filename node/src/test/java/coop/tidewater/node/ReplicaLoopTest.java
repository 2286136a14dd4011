package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.Clock;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReplicaLoopTest {
    private final AtomicLong millis = new AtomicLong(5);
    private final Clock racing = new Clock() {
        @Override
        public long nowMillis() {
            return millis.getAndIncrement();
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    };

    private final ReplicaLoop loop =
            new ReplicaLoop(0, new Threads(new SystemPlatform(racing)), racing, Tap.NONE, () -> {});

    /** Seven of 300 nodes once halted in a sort whose keys, budgets that fill with time, changed under it. */
    @Test
    void theReplicasClockStandsStillWithinAStep() {
        Clock seen = loop.replicaClock();

        assertThat(seen.nowMillis()).isEqualTo(5);
        assertThat(seen.nowMillis()).isEqualTo(5);
    }
}
