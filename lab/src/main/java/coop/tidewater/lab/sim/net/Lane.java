package coop.tidewater.lab.sim.net;

/** One direction of a node's access to the network: bytes cross it one after another, first come, first served. */
public final class Lane {
    private double freeMicros;
    private long bytes;
    private long longestQueueMicros;

    /** Queues the bytes, and returns when the last of them has crossed. */
    long cross(int wireBytes, double megabitsPerSecond, long nowMicros) {
        bytes += wireBytes;
        freeMicros = Math.max(freeMicros, (double) nowMicros) + wireBytes * Byte.SIZE / megabitsPerSecond;
        long crossedMicros = (long) Math.ceil(freeMicros);
        longestQueueMicros = Math.max(longestQueueMicros, crossedMicros - nowMicros);
        return crossedMicros;
    }

    /** What was queued will never be sent. */
    void clear() {
        freeMicros = 0;
    }

    public long bytes() {
        return bytes;
    }

    public long longestQueueMicros() {
        return longestQueueMicros;
    }
}
