package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** An I/O thread serves its connections in any order while it keeps up. In simulated time, each answer takes it a millisecond. */
class BusyIoThreadTest {
    private static final int FLOODERS = 500;

    @Test
    void onceItFallsBehindAFloodsConnectionsShareOneTurn() throws IOException {
        try (var node = new ScriptedNode()) {
            var door = new OneThreadDoor(node);
            for (int connection = 0; connection < FLOODERS; connection++) {
                new Reader(door, "10.0.1.1");
            }
            var member = new Reader(door, "10.0.2.1");

            door.runUntilIdle();

            assertThat(door.nowNanos).isEqualTo(TimeUnit.MILLISECONDS.toNanos(FLOODERS + 1));
            assertThat(member.answeredNanos).isBetween(1L, TimeUnit.MILLISECONDS.toNanos(15));
        }
    }

    private static final class Reader extends OneThreadDoor.Wire {
        private final OneThreadDoor door;
        long answeredNanos;

        Reader(OneThreadDoor door, String address) {
            this.door = door;
            Caller caller = door.connect(InetAddress.ofLiteral(address), this);
            caller.ask(
                    List.of(new Request.Tagged(0, new Request.Read(new Query.OfAccount(0), 0)))
                            .iterator(),
                    0);
            caller.update();
        }

        @Override
        public void write(Ticket ticket, Response response) {
            door.nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
            answeredNanos = door.nowNanos;
        }
    }
}
