package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.Niceness;
import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.time.Micros;

/** What a process on a shared host does beside its replica when it starts under load: it compiles, touches its heap and loads its state. */
final class ColdStart {
    /** From the start of the process until its replica runs. */
    static final long BOOT_MICROS = Micros.ofSeconds(4);

    private static final int BOOTING_THREADS = 3;

    /** How many times as long work takes at first. */
    private static final double COLDNESS = 3;

    private static final int STEPS = 20;

    /** Of compiled code, for two million members. */
    private static final double LOADING_MICROS = 4.5e6;

    /** The heap, and the handshakes. */
    private static final double TOUCHING_MICROS = 1.5e6;

    private ColdStart() {}

    /** The JVM's start, the libraries and the event log keep three threads busy. */
    static void boot(Processor beforeTheReplica, long micros) {
        for (int thread = 0; thread < BOOTING_THREADS; thread++) {
            beforeTheReplica.spend(BOOT_MICROS, Niceness.NORMAL, () -> {});
        }
        beforeTheReplica.later(micros, beforeTheReplica::kill);
    }

    static void begin(Processor processor, Runnable loaded) {
        compile(processor, STEPS);
        processor.spend(TOUCHING_MICROS, Niceness.NORMAL, () -> {});
        processor.spend(LOADING_MICROS, Niceness.LEDGER, loaded);
    }

    /** The hottest code comes first, so most is gained early. The compiler itself is never cold. */
    private static void compile(Processor processor, int stepsLeft) {
        double coldness = 1 + (COLDNESS - 1) * StrictMath.pow((double) stepsLeft / STEPS, 3);
        processor.setColdness(coldness);
        if (stepsLeft > 0) {
            processor.spend(
                    Costs.COMPILING / STEPS / coldness, Niceness.LEDGER, () -> compile(processor, stepsLeft - 1));
        }
    }
}
