package coop.tidewater.lab.sim.cpu;

/** The one thread of a rented machine's virtual network, which copies all that goes in or out, in order. */
public final class Tunnel {
    /** A shorter packet takes no time beyond its own, unless it has to queue. */
    private static final int SHORT_BYTES = 1_000;

    private final ThreadPool thread;
    private final double byteMicros;
    private int queued;

    public Tunnel(Processor processor, double byteMicros) {
        this.thread = new ThreadPool(processor, 1, false);
        this.byteMicros = byteMicros;
    }

    public void pass(long bytes, Runnable then) {
        if (byteMicros == 0 || (queued == 0 && bytes < SHORT_BYTES)) {
            then.run();
            return;
        }
        queued++;
        thread.run(0, (double) bytes * byteMicros, () -> {
            queued--;
            then.run();
        });
    }
}
