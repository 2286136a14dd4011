package coop.tidewater.lab.sim.net;

import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Micros;
import java.util.ArrayDeque;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;

/** One direction of a node's access to the network: bytes cross it one after another, first come, first served. */
public final class Bottleneck {
    /** Bytes are booked at the present rate only this far ahead. The rest wait, as the rate may change before their turn. */
    private static final long BOOKED_MICROS = Micros.ofSeconds(1);

    private record Crossing(long endsAtBit, LongConsumer crossesAt) {}

    private final Actor actor;
    private final DoubleSupplier megabitsPerSecond;
    private final ArrayDeque<Crossing> waiting = new ArrayDeque<>();
    private double freeMicros;
    private long queuedBits;
    private long bookedBits;
    private boolean willBookMore;
    private long longestQueueMicros;

    Bottleneck(Actor actor, DoubleSupplier megabitsPerSecond) {
        this.actor = actor;
        this.megabitsPerSecond = megabitsPerSecond;
    }

    /** Queues the bytes. As soon as it is settled when the last of them will have crossed, {@code crossesAt} is told. */
    void cross(int wireBytes, LongConsumer crossesAt) {
        queuedBits += (long) wireBytes * Byte.SIZE;
        waiting.add(new Crossing(queuedBits, crossesAt));
        book();
    }

    private void book() {
        long nowMicros = actor.nowMicros();
        double bitsPerMicro = megabitsPerSecond.getAsDouble();
        freeMicros = Math.max(freeMicros, (double) nowMicros);
        double queueMicros = freeMicros - nowMicros + (queuedBits - bookedBits) / bitsPerMicro;
        longestQueueMicros = Math.max(longestQueueMicros, (long) Math.ceil(queueMicros));
        long lastBit = bookedBits + Math.max(0, (long) ((nowMicros + BOOKED_MICROS - freeMicros) * bitsPerMicro));
        while (!waiting.isEmpty() && waiting.peek().endsAtBit() <= lastBit) {
            Crossing next = waiting.remove();
            bookThrough(next.endsAtBit(), bitsPerMicro);
            next.crossesAt().accept((long) Math.ceil(freeMicros));
        }
        if (!waiting.isEmpty() && !willBookMore) {
            bookThrough(lastBit, bitsPerMicro);
            willBookMore = true;
            actor.at(nowMicros + BOOKED_MICROS / 2, () -> {
                willBookMore = false;
                book();
            });
        }
    }

    private void bookThrough(long bit, double bitsPerMicro) {
        freeMicros += (bit - bookedBits) / bitsPerMicro;
        bookedBits = bit;
    }

    /** What was queued will never be sent. */
    void clear() {
        waiting.clear();
        bookedBits = queuedBits;
        freeMicros = 0;
    }

    public long bytes() {
        return queuedBits / Byte.SIZE;
    }

    public long longestQueueMicros() {
        return longestQueueMicros;
    }
}
