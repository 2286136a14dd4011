package coop.tidewater.lab.crowd;

import java.util.List;

/** One request's way to an answer: whom to ask, and when. {@link Errand} keeps the time and does the asking. */
interface Pursuit {
    /** The nodes to ask now, if any. */
    List<Integer> poll(double seconds);

    /** When to poll next, unless an attempt fails first. It may be infinite. */
    double dueSeconds();

    /** Whether the copy that is now sent to this node is called a repeat. */
    default boolean sendsRepeat(int node, boolean wasSentBefore, double seconds) {
        return wasSentBefore;
    }

    default void acknowledged(int node, double seconds) {}

    /** Returns whether to poll now. */
    default boolean failed(int node, long retryAfterMillis, double seconds) {
        return false;
    }

    default void answered(int node, double seconds) {}

    default void abandoned(double seconds) {}
}
