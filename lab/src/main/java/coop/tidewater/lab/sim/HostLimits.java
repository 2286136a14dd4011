package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.Processor;

/** What a machine's host holds it to at present. It outlasts the machine's processes. */
final class HostLimits {
    private double cores = Processor.CORES;
    private long syncDelayMicros;
    private long ledgerRestMicros;

    double cores() {
        return cores;
    }

    void setCores(double cores) {
        this.cores = cores;
    }

    long syncDelayMicros() {
        return syncDelayMicros;
    }

    long ledgerRestMicros() {
        return ledgerRestMicros;
    }

    void slowLedgerBy(long micros) {
        ledgerRestMicros += micros;
    }

    void delaySyncs(long micros) {
        syncDelayMicros = micros;
    }
}
