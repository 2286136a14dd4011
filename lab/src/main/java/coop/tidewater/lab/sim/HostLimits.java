package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.Processor;

/** What a machine's host holds it to at present. It outlasts the machine's processes. */
final class HostLimits {
    private double cores = Processor.CORES;
    private long syncDelayMicros;

    double cores() {
        return cores;
    }

    void setCores(double cores) {
        this.cores = cores;
    }

    long syncDelayMicros() {
        return syncDelayMicros;
    }

    void delaySyncs(long micros) {
        syncDelayMicros = micros;
    }
}
