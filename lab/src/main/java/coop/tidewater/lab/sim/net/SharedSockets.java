package coop.tidewater.lab.sim.net;

import coop.tidewater.lab.sim.time.Actor;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * The few connections that clients without devices share. Only what their socket buffers hold can stand in the uplink's
 * queue, and the rest waits in the node. So a backlog of answers does not hold up all that peers are sent after it.
 */
final class SharedSockets {
    /** One connection from each of eight sites, with the buffer that the node gives it. */
    static final int BUFFERED_BYTES = 8 * (64 << 10);

    private static final long LOOK_MICROS = 2_000;

    private record Answer(int wireBytes, LongConsumer leavesAt) {}

    private record Booked(int wireBytes, long leftMicros) {}

    private final Actor actor;
    private final Bottleneck uplink;
    private final ArrayDeque<Answer> unwritten = new ArrayDeque<>();
    private final ArrayDeque<Booked> booked = new ArrayDeque<>();
    private int bufferedBytes;
    private boolean willLook;

    SharedSockets(Actor actor, Bottleneck uplink) {
        this.actor = actor;
        this.uplink = uplink;
    }

    void send(int wireBytes, LongConsumer leavesAt) {
        unwritten.add(new Answer(wireBytes, leavesAt));
        write();
    }

    private void write() {
        while (!booked.isEmpty() && booked.peek().leftMicros() <= actor.nowMicros()) {
            bufferedBytes -= booked.remove().wireBytes();
        }
        while (!unwritten.isEmpty() && bufferedBytes < BUFFERED_BYTES) {
            Answer next = unwritten.remove();
            bufferedBytes += next.wireBytes();
            uplink.cross(next.wireBytes(), leftMicros -> {
                booked.add(new Booked(next.wireBytes(), leftMicros));
                next.leavesAt().accept(leftMicros);
            });
        }
        if (!unwritten.isEmpty() && !willLook) {
            willLook = true;
            actor.at(actor.nowMicros() + LOOK_MICROS, () -> {
                willLook = false;
                write();
            });
        }
    }

    void clear() {
        unwritten.clear();
        booked.clear();
        bufferedBytes = 0;
    }
}
