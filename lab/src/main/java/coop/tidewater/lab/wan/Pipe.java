package coop.tidewater.lab.wan;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * One direction of a proxied connection. Bytes cross the sender's uplink, fly, and cross the receiver's downlink, always
 * in order: so a stalled piece holds up all behind it, as in TCP.
 */
final class Pipe {
    /** Linux's default limit on a send buffer, and so on the bytes in flight. */
    private static final int WINDOW_BYTES = 4 << 20;

    private record Piece(ByteBuffer bytes, long arrivalNanos) {}

    private final SocketChannel source;
    private final SocketChannel sink;
    private final Throttle uplink;
    private final Throttle downlink;
    private final Queue<Piece> inFlight = new ArrayDeque<>();
    private Route route;
    private int bytesInFlight;
    private long uplinkFreeNanos = Long.MIN_VALUE;
    private long downlinkFreeNanos = Long.MIN_VALUE;
    private boolean headIsOnDownlink;
    private boolean sourceHasEnded;

    Pipe(SocketChannel source, Throttle uplink, Route route, Throttle downlink, SocketChannel sink) {
        this.source = source;
        this.uplink = uplink;
        this.route = route;
        this.downlink = downlink;
        this.sink = sink;
    }

    void follow(Route newRoute) {
        route = newRoute;
    }

    boolean isBlocked() {
        return route.carriesNothing();
    }

    boolean isFinished() {
        return sourceHasEnded && inFlight.isEmpty() && !isBlocked();
    }

    /** Takes one piece at a time onto the uplink, so that connections share it fairly and a full one pushes back. */
    void take(long nowNanos, ByteBuffer scratch, RandomGenerator random) {
        if (sourceHasEnded
                || isBlocked()
                || bytesInFlight >= WINDOW_BYTES
                || uplinkFreeNanos > nowNanos + Pump.TICK_NANOS) {
            return;
        }
        double narrowest = Math.min(route.uplinkMegabitsPerSecond(), route.downlinkMegabitsPerSecond());
        long pieceBytes = Throttle.bytesIn(2 * Pump.TICK_NANOS, narrowest);
        int count = read(scratch.clear().limit(Math.clamp(pieceBytes, Route.SEGMENT_BYTES, scratch.capacity())));
        sourceHasEnded = count < 0;
        if (count > 0) {
            uplinkFreeNanos = uplink.cross(count, route.uplinkMegabitsPerSecond(), nowNanos);
            // Polling adds half a tick on the way in and another on the way out.
            long flightNanos = Math.max(0, route.delayNanos() - Pump.TICK_NANOS) + route.stallNanos(count, random);
            inFlight.add(
                    new Piece(ByteBuffer.allocate(count).put(scratch.flip()).flip(), uplinkFreeNanos + flightNanos));
            bytesInFlight += count;
        }
    }

    void deliver(long nowNanos) throws IOException {
        for (Piece head = inFlight.peek();
                head != null && head.arrivalNanos() <= nowNanos && !isBlocked();
                head = inFlight.peek()) {
            if (!headIsOnDownlink) {
                long readyNanos = Math.max(head.arrivalNanos(), nowNanos - Pump.TICK_NANOS);
                downlinkFreeNanos = downlink.cross(head.bytes().limit(), route.downlinkMegabitsPerSecond(), readyNanos);
                headIsOnDownlink = true;
            }
            if (downlinkFreeNanos > nowNanos) {
                return;
            }
            bytesInFlight -= sink.write(head.bytes());
            if (head.bytes().hasRemaining()) {
                return;
            }
            inFlight.remove();
            headIsOnDownlink = false;
        }
    }

    private int read(ByteBuffer into) {
        try {
            return source.read(into);
        } catch (IOException reset) {
            return -1;
        }
    }
}
