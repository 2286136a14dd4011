package coop.tidewater.lab.sim.time;

/** Simulated time is counted in microseconds from the start of the run. */
public final class Micros {
    public static final long PER_MILLI = 1_000;
    public static final long PER_SECOND = 1_000_000;
    public static final long NEVER = Long.MAX_VALUE;

    private Micros() {}

    public static long ofSeconds(double seconds) {
        return Math.round(seconds * PER_SECOND);
    }

    public static long ofMillis(double millis) {
        return Math.round(millis * PER_MILLI);
    }

    public static double toSeconds(long micros) {
        return (double) micros / PER_SECOND;
    }
}
