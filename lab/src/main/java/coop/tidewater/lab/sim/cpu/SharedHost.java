package coop.tidewater.lab.sim.cpu;

import coop.tidewater.lab.sim.time.Actor;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A rented machine for two nodes. They share its cores, its stalls and its one tunnel. Linux divides the cores evenly between the
 * processes that want them, and goes by niceness only within each. Its actor and those of its nodes must be one group.
 */
public final class SharedHost {
    public static final int NODES = 2;

    private static final int CORES = NODES * Processor.CORES;
    private static final long LOAD_PERIOD_MICROS = 200_000;

    /** Each core has its own queue, so on a full machine even the most urgent thread waits for this share of the time. */
    private static final double QUEUEING_SHARE = 0.4;

    private final Actor actor;
    private final double slowness;
    private final Contention contention;
    private final RandomGenerator random;
    private final List<Processor> processes = new ArrayList<>();
    private final Tunnel tunnel;
    private double periodMicros;
    private double periodKernelMicros;
    private double kernelCores;
    private double load;

    public SharedHost(Actor actor, double slowness, Contention contention, double byteMicros, RandomGenerator random) {
        this.actor = actor;
        this.slowness = slowness;
        this.contention = contention;
        this.random = random;
        tunnel = new Tunnel(newProcess(), byteMicros);
        measureLoad();
        if (contention.stolenShare() > 0) {
            stallAgain(0);
        }
    }

    /** One without a collector, which no fault freezes. */
    public Processor newProcess() {
        var process = new Processor(actor, slowness, Processor.Pauses.NONE);
        process.runOn(this);
        return process;
    }

    public double slowness() {
        return slowness;
    }

    public Contention contention() {
        return contention;
    }

    public Tunnel tunnel() {
        return tunnel;
    }

    /** The share of what the host leaves it that the machine has lately used. */
    public double load() {
        return load;
    }

    void add(Processor process) {
        processes.add(process);
    }

    void remove(Processor process) {
        processes.remove(process);
    }

    void worked(double micros) {
        periodMicros += micros;
    }

    void passPackets(double count) {
        periodKernelMicros += count * contention.packetMicros() * slowness;
    }

    long drawWakeUpMicros() {
        return contention.drawWakeUpMicros(load, random);
    }

    /** The cores that are left to this process by the others. */
    double coresFor(Processor process) {
        double freeCores = Math.max(CORES / 2.0, CORES - kernelCores);
        int wanted = 0;
        for (Processor other : processes) {
            wanted += other.equals(process) ? 0 : other.runningThreads();
        }
        return Math.max((freeCores - 1) / NODES, freeCores - wanted);
    }

    /** The most that any thread gets of a core, between stalls. */
    double topSpeed() {
        return 1 - QUEUEING_SHARE * load * load;
    }

    private void measureLoad() {
        actor.at(actor.nowMicros() + LOAD_PERIOD_MICROS, () -> {
            double leftMicros = LOAD_PERIOD_MICROS * (1 - contention.stolenShare());
            kernelCores = periodKernelMicros / leftMicros;
            load = Math.min(1, (periodMicros + periodKernelMicros) / leftMicros / CORES);
            periodMicros = 0;
            periodKernelMicros = 0;
            measureLoad();
        });
    }

    private void stallAgain(long afterMicros) {
        actor.at(actor.nowMicros() + afterMicros + contention.drawGapMicros(random), () -> {
            long lengthMicros = contention.drawStallMicros(random);
            processes.forEach(process -> process.stall(lengthMicros));
            stallAgain(lengthMicros);
        });
    }
}
