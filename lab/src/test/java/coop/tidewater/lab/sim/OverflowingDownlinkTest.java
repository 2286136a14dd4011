package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A simulated link only queues. A real one drops packets, so that each connection stalls by itself, and hardly an event has all its parents. */
class OverflowingDownlinkTest {
    private static final int NODES = 13;
    private static final int HEALED_SECOND = 20;

    @Test
    void aNodeWhoseLinkHasRoomOnlyForTheBlocksFollowsThoseAndVotesSoonAfterItHeals() {
        var seconds = new ArrayList<RunRecorder.Second>();

        Result result = new Script(NODES)
                .asAmong300()
                .withStandIns()
                .during(4, HEALED_SECOND + 6, new Wiretap(0, DroppingLink::new))
                .run(HEALED_SECOND + 6, seconds::add);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.SWEEPS_WITHOUT_PUSHES)).isPositive();
        RunRecorder.Second stillThin = seconds.get(HEALED_SECOND - 2);
        assertThat(stillThin.lowestHeight()).isGreaterThan(stillThin.highestHeight() / 2);
        assertThat(seconds.get(HEALED_SECOND + 4).signing()).isEqualTo(NODES);
    }

    private static final class DroppingLink implements Middleman {
        private static final int BYTES_PER_SECOND = 120_000;
        private static final int DELAY_MILLIS = 300;
        private static final int FIRST_TIMEOUT_MILLIS = 500;

        private record Packet(Message message, long dueMillis) {}

        private static final class Connection {
            final Queue<Packet> packets = new ArrayDeque<>();
            long stalledUntilMillis;
            int timeouts;
        }

        private final Clock clock;
        private final TokenBucket room = new TokenBucket();
        private final Map<Integer, Connection> byPeer = new TreeMap<>();

        DroppingLink(Clock clock) {
            this.clock = clock;
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            byPeer.computeIfAbsent(peer, _ -> new Connection())
                    .packets
                    .add(new Packet(message, clock.nowMillis() + (isHealed() ? 0 : DELAY_MILLIS)));
            byPeer.forEach((sender, connection) -> deliver(sender, connection, replica));
        }

        private boolean isHealed() {
            return clock.nowMillis() >= 1000L * HEALED_SECOND;
        }

        private void deliver(int peer, Connection connection, Channel replica) {
            long now = clock.nowMillis();
            while (connection.packets.peek() instanceof Packet next
                    && now >= Math.max(next.dueMillis, connection.stalledUntilMillis)) {
                double perSecond = BYTES_PER_SECOND * (isHealed() ? 4.0 : 1.0);
                if (room.take((double) next.message.wireBytes(), now, perSecond, perSecond / 4)) {
                    connection.timeouts = 0;
                    replica.pass(peer, connection.packets.remove().message);
                } else {
                    connection.stalledUntilMillis = now + ((long) FIRST_TIMEOUT_MILLIS << connection.timeouts++);
                }
            }
        }
    }
}
