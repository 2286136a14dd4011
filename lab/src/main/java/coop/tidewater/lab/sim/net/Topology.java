package coop.tidewater.lab.sim.net;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.wan.Sites;
import java.util.function.IntBinaryOperator;

/**
 * The network when nothing is wrong with it.
 *
 * @param oneWayMicros between two nodes, or a node and the clients of another; never less than {@code shortestMicros}
 * @param silenceMicros how long a link may carry nothing before it is closed
 */
public record Topology(IntBinaryOperator oneWayMicros, int shortestMicros, Conditions access, long silenceMicros) {
    public static final Topology TARGET = new Topology(
            (node, other) -> Sites.roundTripMillis(node, other) * 500,
            Sites.roundTripMillis(0, 0) * 500,
            Conditions.TARGET,
            Micros.ofSeconds(6));

    public long oneWayMicros(int node, int other) {
        return oneWayMicros.applyAsInt(node, other);
    }
}
