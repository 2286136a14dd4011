package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.runtime.ReplicaLoop;
import coop.tidewater.node.runtime.SystemPlatform;
import coop.tidewater.node.runtime.Threads;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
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

    @Test
    void onlyOldGossipInALongQueueIsShed() {
        var gossip = new Message.Pull(0, List.of());
        assertThat(loop.isStale(gossip, 60_000)).as("after a pause").isFalse();

        IntStream.range(0, 10_000).forEach(_ -> loop.received(1, gossip, () -> {}));

        assertThat(loop.isStale(gossip, 3_000)).isTrue();
        assertThat(loop.isStale(gossip, 1_000)).isFalse();
        assertThat(loop.isStale(new Message.Declined(1), 60_000)).isFalse();
    }
}
