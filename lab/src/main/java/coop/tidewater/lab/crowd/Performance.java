package coop.tidewater.lab.crowd;

import java.util.List;
import java.util.OptionalDouble;

/** How one share of the load went, and when it had drained. */
public record Performance(Tally tally, List<Payout> payouts, List<Comeback> comebacks, double endSeconds) {
    /** Of several lanes. It adds the others' tallies to the first's. */
    public static Performance sum(List<Performance> parts) {
        Tally tally = parts.getFirst().tally();
        parts.stream().skip(1).forEach(part -> tally.add(part.tally()));
        return new Performance(
                tally,
                parts.stream().flatMap(part -> part.payouts().stream()).toList(),
                parts.stream().flatMap(part -> part.comebacks().stream()).toList(),
                parts.stream().mapToDouble(Performance::endSeconds).max().orElseThrow());
    }

    /** One treasury's part of a batch, timed from the batch's start to its last receipt. */
    public record Payout(int batch, int payees, int paid, double seconds) {}

    /** When, on the run's clock, a node served again after a fault; empty if it never did. */
    public record Comeback(int fault, int node, OptionalDouble servedSeconds) {}
}
