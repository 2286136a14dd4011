package coop.tidewater.lab.sim;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/**
 * A bound on one figure of a run's report. Simulated time is deterministic, so this is no timed test.
 *
 * @param figure one of the short names, or a JSON pointer into the report
 */
record FigureLimit(String figure, boolean isUpper, double bound) {
    private static final Map<String, String> POINTERS = Map.ofEntries(
            Map.entry("p50", "/wait_ms/p50"),
            Map.entry("p99", "/wait_ms/p99"),
            Map.entry("healthy-p50", "/healthy_entry_wait_ms/p50"),
            Map.entry("healthy-p99", "/healthy_entry_wait_ms/p99"),
            Map.entry("given-up", "/given_up"),
            Map.entry("rounds-per-second", "/rounds_per_s"),
            Map.entry("mbit-out", "/node_mbit_out/max"),
            Map.entry("bytes-per-action-byte", "/wire_bytes_in_per_action_byte/median"),
            Map.entry("cores", "/node_cores/max"),
            Map.entry("events-held", "/max_events_held"),
            Map.entry("seconds-to-vote", "/comebacks/voting/seconds/max"),
            Map.entry("seconds-to-sign", "/comebacks/signing/seconds/max"));

    FigureLimit {
        if (!figure.startsWith("/") && !POINTERS.containsKey(figure)) {
            throw new IllegalArgumentException("there is no figure " + figure + ", only "
                    + new TreeSet<>(POINTERS.keySet()) + " and /json/pointers");
        }
    }

    /** A figure that a report lacks counts as the worst there could be. */
    double medianOf(List<? extends JsonNode> reports) {
        double worst = isUpper ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
        double[] sorted = reports.stream()
                .map(report -> report.at(POINTERS.getOrDefault(figure, figure)))
                .mapToDouble(value -> value.isNumber() ? value.numberValue().doubleValue() : worst)
                .sorted()
                .toArray();
        return sorted[(sorted.length - (isUpper ? 0 : 1)) / 2];
    }

    boolean allows(double value) {
        return isUpper ? value < bound : value > bound;
    }

    @Override
    public String toString() {
        return figure + (isUpper ? " < " : " > ") + bound;
    }
}
