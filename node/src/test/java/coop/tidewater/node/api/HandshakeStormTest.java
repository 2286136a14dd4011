package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A model of devices at a door that is two thirds full. Three requests in turn stand for a connection's flights. A device opens
 * another connection after each second, three times at most, and hangs up on the rest once one has got through.
 */
class HandshakeStormTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FLIGHT_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int FLIGHTS = 3;
    private static final int CONNECTIONS_PER_DEVICE = 4;
    private static final int DEVICES = 40_000;

    private final ScriptedNode node = new ScriptedNode();
    private final OneThreadDoor door = new OneThreadDoor(node);

    HandshakeStormTest() throws IOException {}

    @AfterEach
    void close() {
        node.close();
    }

    @Test
    void aShortStallIsMadeUp() {
        assertThat(lastWaitAfterAStallOf(SECOND_NANOS / 2)).isLessThan(SECOND_NANOS);
    }

    @Test
    void andOneOfFiveSeconds() {
        assertThat(lastWaitAfterAStallOf(5 * SECOND_NANOS)).isLessThan(SECOND_NANOS);
    }

    private long lastWaitAfterAStallOf(long stallNanos) {
        var devices = new ArrayList<Device>();
        for (int i = 0; i < DEVICES; i++) {
            var device = new Device(i * FLIGHTS * FLIGHT_NANOS * 3 / 2);
            devices.add(device);
            for (int attempt = 0; attempt < CONNECTIONS_PER_DEVICE; attempt++) {
                door.postAfter(device.startNanos + attempt * SECOND_NANOS, device::connect);
            }
        }
        door.postAfter(SECOND_NANOS, () -> door.nowNanos += stallNanos);
        door.runUntilIdle();
        return devices.getLast().waitedNanos.orElseThrow();
    }

    private final class Device extends OneThreadDoor.Wire {
        private final List<Caller> connections = new ArrayList<>();
        final long startNanos;
        OptionalLong waitedNanos = OptionalLong.empty();

        Device(long startNanos) {
            this.startNanos = startNanos;
        }

        void connect() {
            if (waitedNanos.isEmpty()) {
                connections.add(door.connect(this));
                send(connections.getLast(), 1);
            }
        }

        private void send(Caller connection, long flight) {
            connection.ask(
                    List.of(new Request.Tagged(flight, new Request.Read(new Query.OfCard(0), 0)))
                            .iterator(),
                    0);
            connection.update();
        }

        @Override
        public void write(Ticket ticket, Response response) {
            door.nowNanos += FLIGHT_NANOS;
            if (ticket.tag() < FLIGHTS) {
                door.postAfter(TRIP_NANOS, () -> send((Caller) ticket.caller(), ticket.tag() + 1));
            } else if (waitedNanos.isEmpty()) {
                waitedNanos = OptionalLong.of(door.nowNanos - startNanos);
                door.postAfter(TRIP_NANOS, () -> connections.forEach(Caller::close));
            }
        }
    }
}
