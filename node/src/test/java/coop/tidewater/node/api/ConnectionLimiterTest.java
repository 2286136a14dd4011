package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.node.api.fair.IoThread;
import coop.tidewater.node.api.http.NettyThread;
import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.node.api.session.ClientDoor;
import coop.tidewater.node.api.session.ClientWire;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionLimiterTest {
    private static final int BUDGET_BYTES = 3 * Caller.CONNECTION_BYTES / 2;

    private final ScriptedNode node = new ScriptedNode();
    private final ClientDoor door = new ClientDoor(
            node.ledger,
            node,
            Privacy.OPEN,
            new ApiBudget(BUDGET_BYTES, 8, 1, () -> 0, () -> false),
            new ClientDoor.Workers(
                    new NettyThread(new EmbeddedChannel().eventLoop(), node.clock()),
                    Runnable::run,
                    Runnable::run,
                    Runnable::run,
                    Runnable::run,
                    Runnable::run,
                    Runnable::run,
                    1,
                    Ed25519Verifier.ONE_BY_ONE),
            _ -> ArchiveSource.NONE,
            new PrometheusRegistry());

    ConnectionLimiterTest() throws IOException {}

    @AfterEach
    void close() {
        node.close();
    }

    /** To resume reading can close a socket on the spot, just before its memory is counted. */
    @Test
    void aConnectionThatIsCountedAfterItHasClosedHoldsNothing() {
        var closing = new ClosingWire();
        closing.caller = door.newCaller(InetAddress.getLoopbackAddress(), closing);
        Caller other = door.newCaller(InetAddress.getLoopbackAddress(), new ClosingWire());

        closing.caller.connected();
        other.connected();

        assertThat(closing.caller.isClosed()).isTrue();
        assertThat(other.isClosed()).isFalse();
    }

    @Test
    void anotherThreadsConnectionIsClosedByThatThread() {
        var otherThread = new HeldThread(new ArrayList<>(), node.clock());
        Caller older = door.newCaller(door.newLoop(otherThread), InetAddress.getLoopbackAddress(), new ClosingWire());
        Caller newer = door.newCaller(InetAddress.getLoopbackAddress(), new ClosingWire());
        older.connected();

        newer.connected();
        older.ask(List.of(new Request.Tagged(0, new Request.Status())).iterator(), 2 * BUDGET_BYTES);
        older.update();
        assertThat(List.of(older, newer)).noneMatch(Caller::isClosed);

        otherThread.tasks.getFirst().run();
        assertThat(older.isClosed()).isTrue();
        assertThat(newer.isClosed()).isFalse();
    }

    private record HeldThread(List<Runnable> tasks, DoorClock clock) implements IoThread {
        @Override
        public void post(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void postAfter(long delayNanos, Runnable task) {
            tasks.add(task);
        }

        @Override
        public boolean isCurrent() {
            return false;
        }
    }

    /** It closes its caller, if it knows one, as soon as it is to read. */
    private static final class ClosingWire implements ClientWire {
        Caller caller;

        @Override
        public void setReading(boolean reads) {
            if (caller != null) {
                caller.close();
            }
        }

        @Override
        public long unreadBytes() {
            return 0;
        }

        @Override
        public long partialBytes() {
            return 0;
        }

        @Override
        public long unsentBytes() {
            return 0;
        }

        @Override
        public void decodeNext() {}

        @Override
        public void prepay(long bytes) {}

        @Override
        public void fail(RuntimeException cause) {
            throw cause;
        }

        @Override
        public void abort() {}
    }
}
