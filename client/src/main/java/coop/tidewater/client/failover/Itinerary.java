package coop.tidewater.client.failover;

import java.util.List;

/**
 * One request's way to an answer. Whoever drives it calls {@link #poll} at the start, after each failure, and at {@link #dueMillis}; sends
 * the request to the nodes that it gives; and reports what comes back. When to give up is the driver's choice.
 */
public interface Itinerary {
    long NEVER = Long.MAX_VALUE;

    Failover.Kind kind();

    /** The nodes to ask now. It may be called at any time. */
    List<Integer> poll(long nowMillis);

    /** When {@link #poll} may next give a node, unless something is heard first; or {@link #NEVER}. */
    long dueMillis();

    /** Notes that a copy is sent to that node now, and says whether to call it a repeat. */
    boolean sendsRepeat(int node, long nowMillis);

    /** The node says that it has taken the request. This only ever puts {@link #dueMillis} off. */
    void acknowledged(int node, long nowMillis);

    /**
     * The node refused, lied or could not be reached.
     *
     * @param retryAfterMillis how long it asked to be left alone, or 0. That binds the client towards this node only, or
     *     one liar could stop it.
     */
    void failed(int node, long retryAfterMillis, long nowMillis);

    /** The node's answer has been verified, and the request is over. */
    void answered(int node, long nowMillis);

    /** The request is over without an answer. */
    default void abandoned(long nowMillis) {}
}
