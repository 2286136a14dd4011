package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.Clock;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReplicaLoopTest {
    /** Seven of 300 nodes once halted in a sort whose keys, budgets that fill with time, changed under it. */
    @Test
    void theReplicasClockStandsStillWithinAStep() {
        var millis = new AtomicLong(5);
        Clock racing = new Clock() {
            @Override
            public long nowMillis() {
                return millis.getAndIncrement();
            }

            @Override
            public long wallMillis() {
                return 0;
            }
        };

        Clock seen = new ReplicaLoop(0, new Threads(), racing, Tap.NONE).replicaClock();

        assertThat(seen.nowMillis()).isEqualTo(5);
        assertThat(seen.nowMillis()).isEqualTo(5);
    }
}
