package coop.tidewater.protocol.state;

/** A record with deadlines that do not run while the network stands still. See {@link RunningTime}. */
public interface HasDeadlines<T> {
    /** With each of those so much later. */
    T putOff(long millis);
}
