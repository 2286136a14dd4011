package coop.tidewater.lab.wan;

import java.util.function.Supplier;

/**
 * One node's capped link, for traffic that shares it without going through the {@link Proxy}. Whoever uses it queues its bytes
 * behind the others', and waits until they have crossed. Times are those of {@link System#nanoTime}.
 */
public final class NodeLink {
    public static final NodeLink UNCAPPED = new NodeLink(new Door.End(0), () -> NetworkState.calm(false));

    private final Door.End end;
    private final Supplier<NetworkState> conditions;

    NodeLink(Door.End end, Supplier<NetworkState> conditions) {
        this.end = end;
        this.conditions = conditions;
    }

    /** Says when bytes that are sent to the node now will have arrived. */
    public long toNode(int bytes, long nowNanos) {
        return end.downlink().cross(bytes, conditions.get().megabitsPerSecondOf(end.number()), nowNanos);
    }

    /** Says when bytes that the node sends now will have left. */
    public long fromNode(int bytes, long nowNanos) {
        return end.uplink().cross(bytes, conditions.get().megabitsPerSecondOf(end.number()), nowNanos);
    }
}
