package coop.tidewater.replica.host;

/** The time, real or simulated. */
public interface Clock {
    /**
     * Never goes back and is never negative. Every timer runs on this. It must stand still during each call into the
     * replica, which sorts by values that depend on it.
     */
    long nowMillis();

    /** Since 1970, and possibly wrong. It is only ever written into events. */
    long wallMillis();
}
