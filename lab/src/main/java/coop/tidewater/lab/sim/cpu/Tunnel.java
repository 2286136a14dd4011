package coop.tidewater.lab.sim.cpu;

/** The one thread of a rented machine's virtual network, which copies all that goes in or out, in order. */
public final class Tunnel {
    /** A shorter packet takes no time beyond its own, unless it has to queue. */
    private static final int SHORT_BYTES = 1_000;

    private final ThreadPool thread;
    private final double byteMicros;
    private int queued;
    private long queuedBytes;

    public Tunnel(Processor processor, double byteMicros) {
        this.thread = new ThreadPool(processor, 1, Niceness.NORMAL);
        this.byteMicros = byteMicros;
    }

    public long queuedBytes() {
        return queuedBytes;
    }

    public void pass(long bytes, Runnable then) {
        if (byteMicros == 0 || (queued == 0 && bytes < SHORT_BYTES)) {
            then.run();
            return;
        }
        queued++;
        queuedBytes += bytes;
        thread.run(0, (double) bytes * byteMicros, () -> {
            queued--;
            queuedBytes -= bytes;
            then.run();
        });
    }
}
